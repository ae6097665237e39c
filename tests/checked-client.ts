import { createClient } from "./cluster.js";
import { checkExchange } from "./openapi.js";
import { afterEach } from "node:test";
import type { CedartxClient } from "../clients/typescript/src/index.js";

/** Returns a client whose accepted requests are compared with openapi.yaml after each test. */
export function createCheckedClient(): CedartxClient {
  const exchanges: Parameters<typeof checkExchange>[] = [];
  afterEach(() => {
    for (const exchange of exchanges.splice(0)) checkExchange(...exchange);
  });
  return createClient({
    fetch: async (url, request = {}) => {
      const response = await fetch(url, request);
      if (response.url.includes("/v1/") && response.status !== 400)
        exchanges.push([response.url, request, response.status, await response.clone().text()]);
      return response;
    },
  });
}
