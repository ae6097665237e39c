/**
 * The key of the global dispatcher in undici 7 and earlier, whose default is HTTP/1.1. Undici 8
 * (Node.js 26) stores under it a wrapper of its global dispatcher that sets allowH2 to false.
 */
const HTTP1_DISPATCHER_KEY = Symbol.for("undici.globalDispatcher.1");

/**
 * Calls the global fetch over HTTP/1.1, where an abort closes the connection. Over HTTP/2 it resets
 * only the stream, so all later requests would reuse a connection that a firewall has dropped.
 */
export const fetchOverHttp1: typeof fetch = (url, init) => {
  // The first use of Headers loads undici, which then defines HTTP1_DISPATCHER_KEY.
  new Headers();
  const dispatcher: unknown = Reflect.get(globalThis, HTTP1_DISPATCHER_KEY);
  return fetch(url, { ...init, dispatcher } as RequestInit);
};
