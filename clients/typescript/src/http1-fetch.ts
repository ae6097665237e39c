interface DispatchOptions {
  origin: string;
  headers: object;
  allowH2?: boolean;
}

interface UndiciDispatcher {
  dispatch(options: DispatchOptions, handler: unknown): boolean;
}

/**
 * Calls the global fetch over HTTP/1.1, where an abort closes the connection. Over HTTP/2, the
 * default from undici 8 (Node.js 26) on, it resets only the stream, so all later requests would
 * reuse a connection that a firewall has dropped.
 *
 * @param address where to connect. The Host header and the certificate's check keep the URL's name.
 */
export function fetchOverHttp1(
  url: Parameters<typeof fetch>[0],
  init?: RequestInit,
  address?: string,
): Promise<Response> {
  const defaultsToHttp2 = Number.parseInt(process.versions.undici ?? "0") >= 8;
  if (!defaultsToHttp2 && address === undefined) return fetch(url, init);
  const globalKey = Symbol.for(`undici.globalDispatcher.${defaultsToHttp2 ? 2 : 1}`);
  const dispatcher: unknown = {
    dispatch: (options, handler) =>
      (Reflect.get(globalThis, globalKey) as UndiciDispatcher).dispatch(
        { ...options, ...(address && redirectOptions(options, address)), allowH2: false },
        handler,
      ),
  } satisfies UndiciDispatcher;
  return fetch(url, { ...init, dispatcher } as RequestInit);
}

function redirectOptions({ origin, headers }: DispatchOptions, address: string): DispatchOptions {
  const url = new URL(origin);
  const { host } = url;
  url.hostname = address;
  return { origin: url.origin, headers: { ...headers, host } };
}
