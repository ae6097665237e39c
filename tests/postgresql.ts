// A temporary PostgreSQL server that listens only on a socket in its own directory.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readdirSync } from "node:fs";
import { chown, mkdtemp, rm } from "node:fs/promises";
import { promisify } from "node:util";
import pg from "pg";
import { waitUntil } from "./cluster.js";

const DEBIAN_DIRECTORY = "/usr/lib/postgresql";
const NOBODY_ID = 65_534;

export interface PostgresqlServer {
  /** The variables with which a program connects. */
  environment: Record<string, string>;
  database: pg.Pool;
  stopServer: () => Promise<void>;
}

export async function startPostgresql(): Promise<PostgresqlServer> {
  // PostgreSQL refuses to run as root, and another user may have no access to TMPDIR.
  const directory = await mkdtemp("/tmp/cedartx-postgresql-");
  const user = process.getuid?.() === 0 ? { uid: NOBODY_ID, gid: NOBODY_ID } : undefined;
  if (user) await chown(directory, user.uid, user.gid);
  // Debian keeps the server's programs out of PATH.
  const versions = existsSync(DEBIAN_DIRECTORY) ? readdirSync(DEBIAN_DIRECTORY) : [];
  const paths = [
    process.env.PATH,
    ...versions.map((version) => `${DEBIAN_DIRECTORY}/${version}/bin`),
  ];
  const options = { ...user, cwd: directory, env: { PATH: paths.join(":") } };
  await promisify(execFile)(
    "initdb",
    ["-D", "data", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync"],
    options,
  );
  const server = spawn("postgres", ["-D", "data", "-k", directory, "-h", "", "-F"], {
    ...options,
    stdio: "ignore",
  });
  const exit = once(server, "exit");
  const database = new pg.Pool({
    host: directory,
    port: 5432,
    user: "postgres",
    database: "postgres",
  });
  await waitUntil("PostgreSQL accepts connections", () =>
    database.query("SELECT 1").then(
      () => true,
      () => false,
    ),
  );
  return {
    environment: { PGHOST: directory, PGPORT: "5432", PGUSER: "postgres", PGDATABASE: "postgres" },
    database,
    stopServer: async () => {
      await database.end();
      server.kill("SIGTERM");
      await exit;
      await rm(directory, { recursive: true });
    },
  };
}
