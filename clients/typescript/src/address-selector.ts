import { lookup } from "node:dns/promises";
import { once } from "node:events";
import { isIP } from "node:net";
import { CLUSTER_ID_HEADER } from "./cluster-binding.js";
import { fetchOverHttp1 } from "./http1-fetch.js";

const MAX_PROBED_ADDRESS_COUNT = 5;
const PROBE_TIMEOUT_MILLIS = 2000;

/**
 * Returns a fetch for origin that uses an address of its host at which a node has answered, until a
 * request fails. The global fetch would stay with one that accepts connections and is silent.
 */
export function createSelectingFetch(origin: string): typeof fetch {
  const { hostname } = new URL(origin);
  if (hostname.startsWith("[") || isIP(hostname)) return fetchOverHttp1;
  let selection: Promise<string | undefined> | undefined;
  return async (url, init) => {
    const current = (selection ??= selectAddress(origin, hostname));
    try {
      return await fetchOverHttp1(url, init, await waitUnlessAborted(current, init?.signal));
    } catch (error) {
      // A selection that is still running outlives the requests with a shorter timeout.
      void current.then(() => {
        if (selection === current) selection = undefined;
      });
      throw error;
    }
  };
}

/** Returns undefined, which leaves the choice and any error to fetch, if there is no better one. */
async function selectAddress(origin: string, hostname: string): Promise<string | undefined> {
  const addresses = await lookup(hostname, { all: true }).catch(() => []);
  if (addresses.length < 2) return undefined;
  const controller = new AbortController();
  const timer = setTimeout(() => {
    controller.abort();
  }, PROBE_TIMEOUT_MILLIS).unref();
  const probes = addresses
    .map(({ address, family }) => ({
      host: family === 6 ? `[${address}]` : address,
      rank: Math.random(),
    }))
    .sort((left, right) => left.rank - right.rank)
    .slice(0, MAX_PROBED_ADDRESS_COUNT)
    .map(async ({ host }) => {
      const response = await fetchOverHttp1(`${origin}/livez`, { signal: controller.signal }, host);
      await response.text();
      if (!response.headers.has(CLUSTER_ID_HEADER)) throw new Error(`${host} is no member`);
      return host;
    });
  const host = await Promise.any(probes).catch(() => undefined);
  clearTimeout(timer);
  controller.abort();
  return host;
}

async function waitUnlessAborted<T>(promise: Promise<T>, signal?: AbortSignal | null): Promise<T> {
  signal?.throwIfAborted();
  // Each request has a signal of its own, so the listener does not accumulate.
  if (signal) await Promise.race([promise, once(signal, "abort")]);
  signal?.throwIfAborted();
  return promise;
}
