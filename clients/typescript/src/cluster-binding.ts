import { RefusalError } from "./errors.js";

export const CLUSTER_ID_HEADER = "cedartx-cluster-id";

/**
 * Binds a client to one cluster for its whole life. Without the option clusterId, that is the cluster
 * to which a strict majority of the endpoints belong. An endpoint belongs to the cluster that it names,
 * or, while it has named none, to a cluster whose map lists it. No request is sent before that majority
 * is known.
 */
export class ClusterBinding {
  /** The distinct endpoints. Empty with the option clusterId. */
  readonly #origins: ReadonlySet<string>;
  /** The endpoints that have neither answered nor failed. */
  readonly #pendingOrigins: Set<string>;
  /** The endpoints that have never named a cluster. */
  readonly #uncheckedOrigins: Set<string>;
  /** The endpoints that belong to the client's cluster, by their first answer or by its map. */
  readonly #ownOrigins = new Set<string>();
  /** The addresses in the last map, except those of decommissioned nodes. */
  #memberAddresses: readonly string[] | undefined;
  readonly #maxWaitMillis: number;
  #clusterId: string | undefined;
  #source = "the clusterId option";
  #firstAnswerMillis = 0;
  #bound: boolean;
  /** Once set, it stays: the cluster that remains reachable need not be the intended one. */
  #mixedEndpointsMessage: string | undefined;

  constructor(origins: readonly string[], clusterId: string | undefined, maxWaitMillis: number) {
    this.#origins = new Set(clusterId === undefined ? origins : []);
    this.#uncheckedOrigins = new Set(this.#origins);
    this.#pendingOrigins = new Set(this.#origins);
    this.#clusterId = clusterId;
    this.#bound = clusterId !== undefined;
    this.#maxWaitMillis = maxWaitMillis;
  }

  /** Returns the error to report if reportedId, which origin has sent, is another cluster's. */
  recordClusterId(origin: string, reportedId: string): RefusalError | undefined {
    const isFirstAnswer = this.#uncheckedOrigins.delete(origin);
    if (this.#clusterId === undefined) {
      this.#clusterId = reportedId;
      this.#source = origin;
      this.#firstAnswerMillis = performance.now();
    }
    if (reportedId === this.#clusterId) {
      if (isFirstAnswer) this.#ownOrigins.add(origin);
      return undefined;
    }
    if (isFirstAnswer || !this.#bound) {
      this.#ownOrigins.delete(origin);
      // Another cluster at a member's address has only reused that address.
      if (!this.#bound || !isListed(origin, this.#memberAddresses ?? []) || !this.#hasMajority())
        this.#mixedEndpointsMessage = `the endpoints mix clusters: ${this.#source} belongs to cluster ${this.#clusterId}, and ${origin} to cluster ${reportedId}; list the nodes of only one cluster`;
    }
    return new RefusalError(
      "WRONG_CLUSTER",
      `${origin} belongs to cluster ${reportedId}, but this client uses cluster ${this.#clusterId}, from ${this.#source}; correct the endpoints or, after a restore, create a new client for the new cluster`,
    );
  }

  /** Returns undefined before the first answer. */
  getClusterId(): string | undefined {
    return this.#clusterId;
  }

  /** Stops waiting for origin, which has answered or failed. */
  recordProbeEnd(origin: string): void {
    this.#pendingOrigins.delete(origin);
  }

  /** Counts the silent endpoints among the HOST:PORT addresses of a map of the client's cluster. */
  recordMap(clientAddresses: readonly string[], memberAddresses: readonly string[]): void {
    if (!this.#memberAddresses) this.#warnIfOneFailureBlocks(clientAddresses);
    this.#memberAddresses = memberAddresses;
    for (const origin of this.#uncheckedOrigins) {
      if (isListed(origin, clientAddresses)) this.#ownOrigins.add(origin);
    }
  }

  /** Returns whether the wait for the endpoints has ended without a majority. */
  lacksMajority(): boolean {
    return !this.#bound && this.#hasWaitEnded() && !this.#hasMajority();
  }

  /** Returns whether a bound client needs a map, to judge late answers or for its warning. */
  needsFirstMap(): boolean {
    return (
      this.#bound &&
      !this.#memberAddresses &&
      (this.#uncheckedOrigins.size > 0 || this.#origins.size === 2)
    );
  }

  /** Returns undefined if no endpoint prevents the binding. */
  describeBlockingEndpoint(): string | undefined {
    if (!this.lacksMajority()) return undefined;
    const blockingOrigin = [...this.#origins].find((origin) => !this.#ownOrigins.has(origin));
    return `the endpoints may mix clusters: only ${this.#ownOrigins.size} of ${this.#origins.size} are known to belong to the cluster of ${this.#source}, which is no majority; ${blockingOrigin ?? ""} has not answered and is not in its map; correct the endpoints or set clusterId`;
  }

  /** Returns the cluster ID once the wait for the endpoints has ended. Throws if they disagree. */
  tryBind(): string | undefined {
    if (this.#mixedEndpointsMessage !== undefined)
      throw new RefusalError("WRONG_CLUSTER", this.#mixedEndpointsMessage);
    this.#bound ||= this.#hasWaitEnded() && this.#hasMajority();
    return this.#bound ? this.#clusterId : undefined;
  }

  #hasMajority(): boolean {
    return 2 * this.#ownOrigins.size > this.#origins.size;
  }

  #hasWaitEnded(): boolean {
    return (
      this.#clusterId !== undefined &&
      (this.#pendingOrigins.size === 0 ||
        performance.now() - this.#firstAnswerMillis >= this.#maxWaitMillis)
    );
  }

  #warnIfOneFailureBlocks(clientAddresses: readonly string[]): void {
    if (this.#origins.size !== 2) return;
    const unlistedOrigins = [...this.#origins].filter(
      (origin) => !isListed(origin, clientAddresses),
    );
    if (unlistedOrigins.length === 0) return;
    process.emitWarning(
      `A new client with the endpoints ${[...this.#origins].join(", ")} sends nothing while ${unlistedOrigins.join(" or ")} is down, because the cluster map does not list that address; set clusterId, or list a third endpoint`,
      { code: "CEDARTX_ENDPOINTS" },
    );
  }
}

function isListed(origin: string, addresses: readonly string[]): boolean {
  const { protocol, hostname, port } = new URL(origin);
  const expected = `${hostname}:${port || (protocol === "https:" ? 443 : 80)}`;
  return addresses.some((address) => address.toLowerCase() === expected);
}
