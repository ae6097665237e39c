import { setTimeout as sleep } from "node:timers/promises";
import type { FeedPageSizer } from "./feed-page-sizer.js";
import type { FeedPage } from "./feed-types.js";

export const POLL_INTERVAL_MILLIS = 100;
/** For this long after a busy page, polls with resolve_only replace the plain reads. */
const BUSY_MILLIS = 1000;
/** The suggested_span of an empty page is this multiple of its own. */
const MAX_SPAN_GROWTH = 4n;
/** The newest sample's weight in handlerMillis is the reciprocal of this. */
const SMOOTHING_DIVISOR = 4;
/** A handler that takes longer gets plain reads, however long a read takes. */
const MAX_HANDLER_MILLIS = 1000;
/** A plain read measures readMillis again once the handler has run for this multiple of it. */
const READ_DECAY_DIVISOR = 32;

/** The fields that differ among the reads of one consumer. */
export interface PageRequest {
  position?: string;
  size_bytes: number;
  after_timestamp?: string;
  max_timestamp?: string;
  resolve_only?: boolean;
}

interface IntervalRead {
  afterTimestamp: bigint;
  maxTimestamp: bigint;
  result?: { page: FeedPage } | { page?: never; error: unknown };
}

/**
 * Returns the consecutive pages of one part of a feed, and reads ahead. It divides the available
 * commit timestamps into intervals, and reads several at the same time. A plain read has no
 * interval, and runs alone. It returns a fuller page, so a caller that takes longer for a page than
 * a read does gets plain reads. The Java client's FeedPrefetcher has the same rules.
 */
export class FeedPrefetcher {
  readonly #sendRequest: (request: PageRequest) => Promise<FeedPage>;
  readonly #sizer: FeedPageSizer;
  /** In flight or buffered, in the order of the feed. A page that ends early leaves a gap. */
  readonly #reads: IntervalRead[] = [];
  /** Removed from reads, and still in flight. */
  #discardedCount = 0;
  /** A copy, since the caller may change the page. */
  #lastPage: Pick<FeedPage, "position" | "resolved_timestamp" | "caught_up"> | undefined;
  #availableTimestamp = 0n;
  /** The length of the next interval, or 0 if the next read must be plain. */
  #span = 0n;
  #busyEndMillis = 0;
  #isPolling = false;
  /** When readPage returned the page that the caller is processing. */
  #returnMillis: number | undefined;
  /** The moving average of the time from a page's return to the next call. */
  #handlerMillis = 0;
  /** Of the last plain read, since a synchronous handler delays the replies of the others. */
  #readMillis = 0;
  #wakeCaller: (() => void) | undefined;

  constructor(sendRequest: (request: PageRequest) => Promise<FeedPage>, sizer: FeedPageSizer) {
    this.#sendRequest = sendRequest;
    this.#sizer = sizer;
  }

  isBusy(): boolean {
    return performance.now() < this.#busyEndMillis;
  }

  /** Returns the next page, after a pause if the feed had nothing more. One call at a time. */
  async readPage(): Promise<FeedPage> {
    this.#recordHandlerTime();
    try {
      const page = (await this.#takeInterval()) ?? (await this.#readPlainPage());
      this.#startIntervals(false);
      this.#returnMillis = performance.now();
      return page;
    } catch (error) {
      this.#discardReads(0);
      this.#span = 0n;
      this.#sizer.recordFailure();
      throw error;
    }
  }

  #recordHandlerTime(): void {
    if (this.#returnMillis === undefined) return;
    const elapsedMillis = performance.now() - this.#returnMillis;
    this.#returnMillis = undefined;
    this.#handlerMillis += (elapsedMillis - this.#handlerMillis) / SMOOTHING_DIVISOR;
    this.#readMillis -= elapsedMillis / READ_DECAY_DIVISOR;
    // The sizer must not count the handler's time against the reads that it may have blocked.
    if (this.#handlerMillis > MAX_HANDLER_MILLIS) this.#discardReads(0);
  }

  /** Returns whether the caller takes longer for a page than a read does. */
  #isHandlerSlower(): boolean {
    return this.#handlerMillis > this.#readMillis;
  }

  #advancePosition(page: FeedPage): FeedPage {
    const { position, resolved_timestamp, caught_up } = page;
    this.#lastPage = { position, resolved_timestamp, caught_up };
    return page;
  }

  /** Returns undefined if the next read must be plain. Only a waiting caller starts a poll. */
  async #takeInterval(): Promise<FeedPage | undefined> {
    for (;;) {
      const needsPoll = this.#startIntervals(false) && this.isBusy();
      if (needsPoll && !this.#isPolling) void this.#runPoll();
      const [read] = this.#reads;
      if (!read && !needsPoll) return undefined;
      // Without a span, nothing fills the gap that the last page has left.
      if (read && String(read.afterTimestamp) !== this.#lastPage?.resolved_timestamp)
        return undefined;
      if (read?.result) {
        this.#reads.shift();
        if (!read.result.page) throw read.result.error;
        if (needsPlainSuccessor(read)) {
          this.#discardReads(0);
          this.#span = 0n;
        }
        return this.#advancePosition(read.result.page);
      }
      await new Promise<void>((resolve) => (this.#wakeCaller = resolve));
    }
  }

  async #readPlainPage(): Promise<FeedPage> {
    // A poll that ends during this read must start no interval, since the page may cover that.
    this.#discardReads(0);
    this.#span = 0n;
    if (this.#lastPage?.caught_up) await sleep(POLL_INTERVAL_MILLIS);
    const startMillis = performance.now();
    const page = await this.#sendRequest({
      ...(this.#lastPage && { position: this.#lastPage.position }),
      size_bytes: this.#sizer.sizeBytes,
    });
    const elapsedMillis = performance.now() - startMillis;
    this.#sizer.recordPage(elapsedMillis);
    this.#readMillis = Math.min(elapsedMillis, MAX_HANDLER_MILLIS);
    this.#availableTimestamp = BigInt(page.available_timestamp ?? 0);
    this.#span = BigInt(page.suggested_span ?? 0);
    if (this.#lastPage) this.#recordFill(page, BigInt(this.#lastPage.resolved_timestamp));
    return this.#advancePosition(page);
  }

  /** Fills the earliest gaps. Returns whether the reads cover all that is available. */
  #startIntervals(isAfterPoll: boolean): boolean {
    if (this.#span === 0n || !this.#lastPage) return false;
    const readCount = Math.max(1, this.#sizer.readCount - this.#discardedCount);
    let position = this.#lastPage.position;
    let timestamp = BigInt(this.#lastPage.resolved_timestamp);
    for (let index = 0; index < readCount; index++) {
      let read = this.#reads[index];
      if (!read && this.#isHandlerSlower()) return false;
      const gapEnd = read?.afterTimestamp ?? this.#availableTimestamp;
      if (timestamp < gapEnd) {
        const spanEnd = timestamp + this.#span;
        read = { afterTimestamp: timestamp, maxTimestamp: spanEnd < gapEnd ? spanEnd : gapEnd };
        this.#reads.splice(index, 0, read);
        this.#discardReads(Math.max(index + 1, this.#sizer.readCount));
        const isNewest = isAfterPoll && read.maxTimestamp === this.#availableTimestamp;
        void this.#runRead(read, position, isNewest);
      }
      if (!read) return true;
      if (needsPlainSuccessor(read)) {
        this.#discardReads(index + 1);
        return false;
      }
      position = read.result?.page?.position ?? position;
      timestamp = BigInt(read.result?.page?.resolved_timestamp ?? read.maxTimestamp);
    }
    return false;
  }

  /** isNewest means that nothing after the read's interval is available yet. */
  async #runRead(read: IntervalRead, position: string, isNewest: boolean): Promise<void> {
    const startMillis = performance.now();
    read.result = await this.#sendRequest({
      position,
      size_bytes: this.#sizer.sizeBytes,
      after_timestamp: String(read.afterTimestamp),
      max_timestamp: String(read.maxTimestamp),
    }).then(
      (page) => ({ page }),
      (error: unknown) => ({ error }),
    );
    const { page } = read.result;
    if (!this.#reads.includes(read)) {
      this.#discardedCount--;
    } else if (page && needsPlainSuccessor(read)) {
      this.#sizer.readCount = 1;
    } else if (page) {
      page.caught_up = isNewest && BigInt(page.resolved_timestamp) === read.maxTimestamp;
      this.#sizer.recordInterval(page, performance.now() - startMillis);
      this.#updateSpan(read, page);
    }
    this.#wakeCaller?.();
  }

  /** A short interval permits little growth, so only a page above its target lowers the span. */
  #updateSpan(read: IntervalRead, page: FeedPage): void {
    const suggestedSpan = BigInt(page.suggested_span ?? 0);
    const endTimestamp = BigInt(page.resolved_timestamp);
    const isAboveTarget =
      suggestedSpan < endTimestamp - read.afterTimestamp || endTimestamp < read.maxTimestamp;
    if (isAboveTarget || suggestedSpan > this.#span) this.#span = suggestedSpan;
    this.#recordFill(page, read.afterTimestamp);
  }

  /** A page is busy if it fills an eighth of its size_bytes, which limits its suggested_span. */
  #recordFill(page: FeedPage, startTimestamp: bigint): void {
    const maxSpan = MAX_SPAN_GROWTH * (BigInt(page.resolved_timestamp) - startTimestamp);
    if (page.transactions.length > 0 && BigInt(page.suggested_span ?? maxSpan) < maxSpan)
      this.#busyEndMillis = performance.now() + BUSY_MILLIS;
  }

  /** A failed poll ends the polls, so that a plain read reports the failure. */
  async #runPoll(): Promise<void> {
    this.#isPolling = true;
    const pause = sleep(POLL_INTERVAL_MILLIS);
    try {
      const page = await this.#sendRequest({
        position: this.#lastPage?.position ?? "",
        size_bytes: this.#sizer.sizeBytes,
        resolve_only: true,
      });
      const timestamp = BigInt(page.available_timestamp ?? 0);
      if (timestamp > this.#availableTimestamp) this.#availableTimestamp = timestamp;
      this.#startIntervals(true);
    } catch {
      this.#busyEndMillis = 0;
    }
    await pause;
    this.#isPolling = false;
    this.#wakeCaller?.();
  }

  #discardReads(firstIndex: number): void {
    this.#discardedCount += this.#reads.splice(firstIndex).filter((read) => !read.result).length;
  }
}

/** An empty page that ends early precedes an oversized transaction or an unresolved shard. */
function needsPlainSuccessor({ result, maxTimestamp }: IntervalRead): boolean {
  if (!result) return false;
  const { page } = result;
  return (
    !page || (page.transactions.length === 0 && BigInt(page.resolved_timestamp) < maxTimestamp)
  );
}
