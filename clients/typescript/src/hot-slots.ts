import { getSlot } from "./ids.js";

const MAX_SLOT_COUNT = 64;
const LIFETIME_MILLIS = 5000;

/** The slots that the cluster has recently named as those of hot counters. */
export class HotSlots {
  readonly #expiryMillisBySlot = new Map<number, number>();

  addSlot(slot: number): void {
    if (this.#expiryMillisBySlot.has(slot) || this.#expiryMillisBySlot.size < MAX_SLOT_COUNT) {
      this.#expiryMillisBySlot.set(slot, performance.now() + LIFETIME_MILLIS);
    }
  }

  containsPartition(partition: string): boolean {
    const nowMillis = performance.now();
    for (const [slot, expiryMillis] of this.#expiryMillisBySlot) {
      if (expiryMillis <= nowMillis) this.#expiryMillisBySlot.delete(slot);
    }
    return this.#expiryMillisBySlot.size > 0 && this.#expiryMillisBySlot.has(getSlot(partition));
  }
}
