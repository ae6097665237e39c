// The client under a global fetch that negotiates HTTP/2, as that of Node.js 26 does.
import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient, createKey, fetchText } from "./cluster.js";

interface Dispatcher {
  dispatch(options: { allowH2?: boolean }, handler: unknown): boolean;
}

/** Emulates undici 8, whose global dispatcher uses HTTP/2 unless a request sets allowH2 to false. */
async function enableHttp2ByDefault(context: TestContext): Promise<void> {
  if (Number.parseInt(process.versions.undici ?? "0") >= 8) return;
  await fetchText(0, "/livez"); // Creates the global dispatcher.
  const { constructor: Agent } = Reflect.get(
    globalThis,
    Symbol.for("undici.globalDispatcher.1"),
  ) as {
    constructor: new (options: { allowH2: boolean }) => Dispatcher;
  };
  const http1Agent = new Agent({ allowH2: false });
  const http2Agent = new Agent({ allowH2: true });
  const dispatcher: unknown = {
    dispatch: (options, handler) =>
      (options.allowH2 === false ? http1Agent : http2Agent).dispatch(options, handler),
  } satisfies Dispatcher;
  Reflect.set(globalThis, Symbol.for("undici.globalDispatcher.2"), dispatcher);
  Object.defineProperty(process.versions, "undici", { value: "8.0.0" });
  const originalFetch = fetch;
  globalThis.fetch = (url, init) => originalFetch(url, { dispatcher, ...init } as RequestInit);
  context.after(() => (globalThis.fetch = originalFetch));
}

test("reconnects after its connections are silently dropped", async (context) => {
  await enableHttp2ByDefault(context);
  // An older undici package stores an agent here that the global fetch cannot use.
  Reflect.set(globalThis, Symbol.for("undici.globalDispatcher.1"), {});
  const sockets: Socket[] = [];
  const proxy = createServer((clientSocket) => {
    const nodeSocket = connect(Number(process.env.CLUSTER_BASE_PORT), "127.0.0.1");
    for (const socket of [clientSocket, nodeSocket])
      sockets.push(socket.on("error", () => undefined));
    clientSocket.pipe(nodeSocket).pipe(clientSocket);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => {
    proxy.close();
    sockets.forEach((socket) => socket.destroy());
  });
  const client = createClient({
    endpoints: [`127.0.0.1:${(proxy.address() as AddressInfo).port}`],
    timeoutMillis: 30_000,
  });
  await client.read([createKey()]);

  await sleep(100); // The connections return to the pool.
  const droppedSocketCount = sockets.length;
  sockets.forEach((socket) => socket.unpipe());
  await client.read([createKey()]);
  assert.ok(sockets.length > droppedSocketCount);
});
