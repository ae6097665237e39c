import { MIN_PROBE_TIMEOUT_MILLIS, PROBE_INTERVAL_MILLIS } from "./endpoint-health.js";
import type { Endpoint } from "./endpoint.js";

const TICK_MILLIS = 25;
const LEADER_HINT_PATTERN = /^(\d+)\/([1-9]\d*) (\S+)$/;

/** Chooses an endpoint for each request, and aborts the sends that should move to another. */
export class Router {
  readonly configuredEndpoints: readonly Endpoint[];
  readonly #createEndpoint: (origin: string) => Endpoint;
  /** Includes the leaders that replies have named. */
  readonly #endpointsByOrigin = new Map<string, Endpoint>();
  readonly #leadersByShard = new Map<number, Endpoint>();
  /** Undefined until a node has forwarded a request. */
  #shardCount: number | undefined;
  #nextEndpointIndex = 0;
  #tickTimer: NodeJS.Timeout | undefined;
  #lastTickMillis = 0;

  constructor(origins: readonly string[], createEndpoint: (origin: string) => Endpoint) {
    this.#createEndpoint = createEndpoint;
    this.configuredEndpoints = origins.map((origin) => this.#getEndpoint(origin));
  }

  listEndpoints(): Endpoint[] {
    return [...this.#endpointsByOrigin.values()];
  }

  /**
   * Returns the leader of slot, a configured endpoint or any other, in that order, or undefined if none
   * responds. A degraded endpoint is the last choice, after previous, which has just failed.
   */
  chooseEndpoint(slot: number | undefined, previous: Endpoint | undefined): Endpoint | undefined {
    const shard = this.#findShard(slot);
    const leader = shard === undefined ? undefined : this.#leadersByShard.get(shard);
    const configured = this.configuredEndpoints;
    const startIndex = this.#nextEndpointIndex++ % configured.length;
    const preferred = [
      ...(leader ? [leader] : []),
      ...configured.slice(startIndex),
      ...configured.slice(0, startIndex),
    ];
    for (const endpoint of preferred) {
      if (endpoint.health.state !== "SERVING") endpoint.checkHealth();
    }
    const serving = preferred.find(
      (endpoint) => endpoint.health.state === "SERVING" && endpoint !== previous,
    );
    if (serving) return serving;
    const candidates = [...preferred, ...this.listEndpoints()];
    const fallback =
      candidates.find((each) => each.health.state === "SERVING" && each !== previous) ??
      candidates.find((each) => each.health.state === "SERVING") ??
      candidates.find((each) => each.health.isResponding());
    if (!fallback) for (const endpoint of this.listEndpoints()) endpoint.checkHealth();
    return fallback;
  }

  /** Takes note that endpoint has answered for slot, and has named another leader if hint is set. */
  recordLeader(slot: number | undefined, endpoint: Endpoint, hint: string | null): void {
    if (hint === null) {
      const shard = this.#findShard(slot);
      if (shard !== undefined) this.#leadersByShard.set(shard, endpoint);
      return;
    }
    const [, shard, shardCount, address] = LEADER_HINT_PATTERN.exec(hint) ?? [];
    const url = `${new URL(endpoint.origin).protocol}//${address ?? ""}`;
    if (URL.canParse(url)) {
      this.#shardCount = Number(shardCount);
      this.#leadersByShard.set(Number(shard), this.#getEndpoint(new URL(url).origin));
    }
  }

  /** Starts the periodic check of all sends, which stops when there are none. */
  startTicks(): void {
    if (this.#tickTimer) return;
    this.#lastTickMillis = performance.now();
    this.#tickTimer = setInterval(() => {
      this.#runTick();
    }, TICK_MILLIS).unref();
  }

  #runTick(): void {
    const nowMillis = performance.now();
    // After a pause of this process, replies may be waiting unread: silence then proves nothing.
    const isOnTime = nowMillis - this.#lastTickMillis < PROBE_INTERVAL_MILLIS;
    this.#lastTickMillis = nowMillis;
    const busyEndpoints = this.listEndpoints().filter((endpoint) => endpoint.sends.size > 0);
    if (busyEndpoints.length === 0) {
      clearInterval(this.#tickTimer);
      this.#tickTimer = undefined;
    }
    for (const endpoint of isOnTime ? busyEndpoints : []) {
      const [oldestSend] = endpoint.sends;
      endpoint.checkHealth(oldestSend?.startMillis);
      if (endpoint.health.state !== "SERVING") this.#moveSends(endpoint, nowMillis);
    }
  }

  #moveSends(endpoint: Endpoint, nowMillis: number): void {
    const { health } = endpoint;
    const target = this.chooseEndpoint(undefined, endpoint);
    if (!target || !health.shouldMoveRequestsTo(target.health)) {
      target?.checkHealth();
      return;
    }
    for (const send of endpoint.sends) {
      const isArriving = nowMillis - (send.progressMillis ?? -Infinity) < PROBE_INTERVAL_MILLIS;
      const waitMillis = nowMillis - Math.max(health.stateStartMillis, send.startMillis);
      // Each send has its own connection, which the failure of another does not affect.
      const minWaitMillis = health.state === "CONNECTING" ? MIN_PROBE_TIMEOUT_MILLIS : 0;
      if (!isArriving && waitMillis >= minWaitMillis + send.queueMillis) send.controller.abort();
    }
  }

  #findShard(slot: number | undefined): number | undefined {
    return slot === undefined || !this.#shardCount ? undefined : slot % this.#shardCount;
  }

  #getEndpoint(origin: string): Endpoint {
    const endpoint = this.#endpointsByOrigin.get(origin) ?? this.#createEndpoint(origin);
    this.#endpointsByOrigin.set(origin, endpoint);
    return endpoint;
  }
}
