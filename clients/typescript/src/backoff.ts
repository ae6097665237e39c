const MAX_DELAY_MILLIS = 400;

/** Returns between half and all of initialMillis, doubled retryCount times up to the maximum. */
export function drawDelayMillis(initialMillis: number, retryCount: number): number {
  return (Math.min(MAX_DELAY_MILLIS, initialMillis * 2 ** retryCount) * (1 + Math.random())) / 2;
}
