import { getHeapStatistics } from "node:v8";
import type { FeedPage } from "./feed-types.js";

const DEFAULT_PAGE_BYTES = 1 << 20;
const MAX_PAGE_BYTES = 4 << 20;
const MIN_PAGE_BYTES = 16 << 10;
const SHRINK_DIVISOR = 4;
/** After a page within this part of the timeout, one of twice the size still has a margin. */
const TIMEOUT_DIVISOR = 3;
const MAX_READ_COUNT = 64;
/** A read that is this much slower than the fastest has waited, as further ones would. */
const MAX_QUEUE_MILLIS = 300;
/** What the consumers of all parts may have in flight or buffered. Pages are about half full. */
const MAX_BUFFER_BYTES = Math.min(128 << 20, getHeapStatistics().heap_size_limit / 16);

/**
 * Chooses size_bytes for the reads of one consumer, and how many of them run at once. A page should
 * arrive within the request's timeout.
 */
export class FeedPageSizer {
  readonly #requestedBytes: number;
  readonly #maxGrowthMillis: number;
  #minElapsedMillis = Infinity;
  sizeBytes: number;
  readCount = 1;

  /** A requestedBytes of 0 selects the default. */
  constructor(requestedBytes: number, timeoutMillis: number) {
    this.#requestedBytes = requestedBytes;
    this.#maxGrowthMillis = timeoutMillis / TIMEOUT_DIVISOR;
    this.sizeBytes = requestedBytes || DEFAULT_PAGE_BYTES;
  }

  /** Records a read without max_timestamp. */
  recordPage(elapsedMillis: number): void {
    this.#adjustSize(DEFAULT_PAGE_BYTES, elapsedMillis);
  }

  /** Records a read with max_timestamp. Fast ones double the bytes in flight per round trip. */
  recordInterval(page: FeedPage, elapsedMillis: number): void {
    const previousBytes = this.sizeBytes;
    this.#adjustSize(MAX_PAGE_BYTES, elapsedMillis);
    this.#minElapsedMillis = Math.min(this.#minElapsedMillis, elapsedMillis);
    const maxMillis = Math.min(this.#maxGrowthMillis, this.#minElapsedMillis + MAX_QUEUE_MILLIS);
    if (elapsedMillis > maxMillis) this.readCount = Math.max(1, this.readCount - 1);
    if (elapsedMillis > maxMillis || this.sizeBytes !== previousBytes) return;
    const partCount = parseInt(page.position.slice(2, 4), 16);
    const maxCount = Math.floor(MAX_BUFFER_BYTES / partCount / this.sizeBytes);
    this.readCount = Math.max(1, Math.min(this.readCount + 1, maxCount, MAX_READ_COUNT));
  }

  recordFailure(): void {
    this.sizeBytes = Math.max(
      Math.floor(this.sizeBytes / SHRINK_DIVISOR),
      Math.min(this.sizeBytes, MIN_PAGE_BYTES),
    );
    this.readCount = Math.max(1, Math.floor(this.readCount / SHRINK_DIVISOR));
  }

  #adjustSize(maxBytes: number, elapsedMillis: number): void {
    if (elapsedMillis > TIMEOUT_DIVISOR * this.#maxGrowthMillis) {
      this.recordFailure();
      return;
    }
    this.sizeBytes = Math.min(
      elapsedMillis <= this.#maxGrowthMillis ? 2 * this.sizeBytes : this.sizeBytes,
      this.#requestedBytes || maxBytes,
    );
  }
}
