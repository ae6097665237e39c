const UNITS_PER_MILLISECOND = 4_096_000n;
const ORIGIN_EPOCH_MILLIS = Date.UTC(2025, 0, 1);

/** Returns the time of a commit timestamp, of an existing key's version, or of a snapshot. */
export function toDate(timestamp: string | bigint): Date {
  return new Date(ORIGIN_EPOCH_MILLIS + Number(BigInt(timestamp) / UNITS_PER_MILLISECOND));
}
