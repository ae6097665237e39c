/** The key under which undici 8 stores its global dispatcher. */
const GLOBAL_DISPATCHER_KEY = Symbol.for("undici.globalDispatcher.2");

interface UndiciDispatcher {
  dispatch(options: object, handler: unknown): boolean;
}

const http1Dispatcher: UndiciDispatcher = {
  dispatch(options, handler) {
    const globalDispatcher = Reflect.get(globalThis, GLOBAL_DISPATCHER_KEY) as UndiciDispatcher;
    return globalDispatcher.dispatch({ ...options, allowH2: false }, handler);
  },
};

/**
 * Calls the global fetch over HTTP/1.1, where an abort closes the connection. Over HTTP/2, the
 * default from undici 8 (Node.js 26) on, it resets only the stream, so all later requests would
 * reuse a connection that a firewall has dropped.
 */
export const fetchOverHttp1: typeof fetch = (url, init) => {
  const dispatcher: unknown = http1Dispatcher;
  return Number.parseInt(process.versions.undici ?? "0") >= 8
    ? fetch(url, { ...init, dispatcher } as RequestInit)
    : fetch(url, init);
};
