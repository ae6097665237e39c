import { setTimeout as sleep } from "node:timers/promises";
import type { Dispatcher } from "./dispatcher.js";
import {
  CedartxError,
  RefusalError,
  UnknownFeedOutcomeError,
  UnknownOutcomeError,
} from "./errors.js";
import { FeedPageSizer } from "./feed-page-sizer.js";
import { FeedPrefetcher, POLL_INTERVAL_MILLIS } from "./feed-prefetcher.js";
import type { Feed, FeedOptions, FeedPage, FeedReadOptions } from "./feed-types.js";
import { normalizeOptions } from "./options.js";

const ACKNOWLEDGMENT_INTERVAL_MILLIS = 5000;
const MAX_ACKNOWLEDGMENT_WAIT_MILLIS = 1000;
/** The refusals that hold for every send of a request. */
const FINAL_CODES = ["INVALID_ARGUMENT", "LIMIT_EXCEEDED", "FEED_NOT_FOUND", "FEED_EXPIRED"];
/** Ends the refusal of a deletion that a concurrent creation has superseded. */
const SUPERSEDED_DELETION_SUFFIX = "repeat the deletion with a new observed_timestamp";
const MAX_DELETION_ATTEMPT_COUNT = 20;

interface FeedList {
  feeds: Feed[];
  timestamp?: string;
}

/** The operations on change feeds. Each is safe to repeat. */
export class FeedClient {
  readonly #dispatcher: Dispatcher;

  constructor(dispatcher: Dispatcher) {
    this.#dispatcher = dispatcher;
  }

  /** Creates a feed, or returns the one that exists with the same options. */
  async create(name: string, options: FeedOptions = {}): Promise<Feed> {
    return getOnlyFeed(await this.#changeFeed(name, "create", options));
  }

  async list(): Promise<Feed[]> {
    return (await this.#fetchList()).feeds;
  }

  /** Succeeds also if the feed does not exist. */
  async delete(name: string): Promise<void> {
    for (let attemptCount = 1; ; attemptCount++) {
      try {
        await this.#changeFeed(name, "delete", {});
        return;
      } catch (error) {
        if (!(error instanceof RefusalError)) throw error;
        const isSuperseded = error.message.endsWith(SUPERSEDED_DELETION_SUFFIX);
        if (isSuperseded && attemptCount < MAX_DELETION_ATTEMPT_COUNT) continue;
        // A superseded attempt may have deleted the feed on some shards.
        throw attemptCount > 1 ? new UnknownFeedOutcomeError(name, error) : error;
      }
    }
  }

  /** Returns one page, which may be empty. Throws FEED_EXPIRED if its changes are gone. */
  async read(name: string, options: FeedReadOptions = {}): Promise<FeedPage> {
    return this.#post(name, "read", options);
  }

  /** Releases the changes before position, which the consumer must have stored. */
  async acknowledge(name: string, position: string): Promise<Feed> {
    return getOnlyFeed(await this.#post(name, "acknowledge", { position }));
  }

  /**
   * Yields every page, also empty ones, and waits through outages and overload.
   * Asking for the next page declares the previous one processed and its position stored. Unless
   * acknowledge is false, that is acknowledged every few seconds, which needs the write right.
   */
  async *consume(
    name: string,
    options: FeedReadOptions & { acknowledge?: boolean } = {},
  ): AsyncGenerator<FeedPage, never> {
    const { acknowledge = true, ...fields }: typeof options & { size_bytes?: number } =
      normalizeOptions(options);
    const prefetcher = new FeedPrefetcher(
      (request) => this.#post(name, "read", { ...fields, ...request }),
      new FeedPageSizer(fields.size_bytes ?? 0, this.#dispatcher.timeoutMillis),
    );
    let page = await repeatUntilAvailable(() => prefetcher.readPage());
    let nextAcknowledgmentMillis = 0;
    let acknowledgment: Promise<unknown> | undefined;
    for (;;) {
      const { position } = page;
      yield page;
      page = await repeatUntilAvailable(async () => {
        if (acknowledge && !acknowledgment && performance.now() >= nextAcknowledgmentMillis) {
          nextAcknowledgmentMillis = Infinity;
          acknowledgment = this.acknowledge(name, position).finally(() => {
            nextAcknowledgmentMillis = performance.now() + ACKNOWLEDGMENT_INTERVAL_MILLIS;
          });
          const ended = acknowledgment.catch(() => undefined);
          // An acknowledgment needs every shard, so a page waits for it only briefly.
          if (!prefetcher.isBusy())
            await Promise.race([ended, sleep(MAX_ACKNOWLEDGMENT_WAIT_MILLIS, 0, { ref: false })]);
        }
        // A later call reports the failure of an acknowledgment that is still outstanding.
        if (nextAcknowledgmentMillis !== Infinity)
          await acknowledgment?.finally(() => (acknowledgment = undefined));
        return prefetcher.readPage();
      });
    }
  }

  async #fetchList(): Promise<FeedList> {
    return this.#dispatcher.executeRequest({ method: "GET", path: "/v1/feeds" });
  }

  /** With the timestamp, no send that a paused node holds back can undo a later call. */
  async #changeFeed(name: string, action: string, options: object): Promise<FeedList> {
    const fields = normalizeOptions(options);
    const { timestamp } = await this.#fetchList();
    return this.#post(name, action, { ...fields, observed_timestamp: timestamp });
  }

  async #post<Reply>(name: string, action: string, body: object): Promise<Reply> {
    // A URL would drop such a path segment.
    if (/^\.*$/.test(name))
      throw new RefusalError("INVALID_ARGUMENT", `name is "${name}"; expected the name of a feed`);
    try {
      return await this.#dispatcher.executeRequest({
        method: "POST",
        path: `/v1/feeds/${encodeURIComponent(name)}/${action}`,
        body: normalizeOptions(body),
        ...(action === "read" ? { readsFeed: true } : { decidedId: name, changesFeed: true }),
      });
    } catch (error) {
      if (!(error instanceof UnknownOutcomeError && error.cause instanceof RefusalError))
        throw error;
      throw FINAL_CODES.includes(error.cause.code)
        ? error.cause
        : new UnknownFeedOutcomeError(name, error.cause);
    }
  }
}

function getOnlyFeed({ feeds: [feed] }: { feeds: Feed[] }): Feed {
  if (!feed) throw new CedartxError("the reply has no feed");
  return feed;
}

async function repeatUntilAvailable(readPage: () => Promise<FeedPage>): Promise<FeedPage> {
  for (;;) {
    try {
      return await readPage();
    } catch (error) {
      const refusal = error instanceof UnknownFeedOutcomeError ? error.cause : error;
      if (!(
        refusal instanceof RefusalError && ["UNAVAILABLE", "OVERLOADED"].includes(refusal.code)
      ))
        throw error;
      await sleep(POLL_INTERVAL_MILLIS);
    }
  }
}
