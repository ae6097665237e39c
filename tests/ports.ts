import { randomInt } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:net";

const PEER_PORT_OFFSET = 64;
const [MIN_PORT = 18_500, MAX_PORT = 18_999] =
  process.env.CEDARTX_PORT_RANGE?.split("-").map(Number) ?? [];

async function isPortFree(port: number): Promise<boolean> {
  const server = createServer().listen(port, "127.0.0.1");
  const free = await once(server, "listening").then(
    () => true,
    () => false,
  );
  server.close();
  return free;
}

/** Stays below the ephemeral range, so that no connection takes the port of a stopped node. */
export async function findBasePort(): Promise<number> {
  for (;;) {
    const basePort = randomInt(MIN_PORT, MAX_PORT - PEER_PORT_OFFSET - 1);
    const ports = [0, 1, 2].flatMap((id) => [basePort + id, basePort + PEER_PORT_OFFSET + id]);
    if ((await Promise.all(ports.map(isPortFree))).every(Boolean)) return basePort;
  }
}
