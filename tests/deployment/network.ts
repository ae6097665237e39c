// The network of the namespace that the script run has created: a bridge, and a DNS server.
import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { lookup } from "node:dns/promises";
import { writeFileSync } from "node:fs";
import { runCommand, waitUntil } from "../commands.js";

export const directory = process.env.TEST_DIRECTORY ?? assert.fail("use tests/deployment/run");
export const DOMAIN = "cedartx.svc.cluster.local";
export const HOST_ADDRESS = "10.0.0.1";
export const REFUSING_ADDRESS = "10.0.0.2";
export const DROPPING_ADDRESS = "10.0.0.3";
export const DROP_PACKETS_SCRIPT = `ip neighbour replace ${DROPPING_ADDRESS} lladdr 02:00:00:00:00:01 nud permanent dev`;

const addressesByName = new Map<string, string[]>();
let dnsServer: ChildProcess | undefined;

export function runScript(script: string): Promise<string> {
  return runCommand("bash", "-euc", script);
}

export async function startNetwork(): Promise<void> {
  await runScript(`
    ip link set lo up
    ip link add bridge0 address 02:00:00:00:00:02 up type bridge
    ip address add ${HOST_ADDRESS}/24 dev bridge0
    ip address add ${REFUSING_ADDRESS}/24 dev bridge0
    ${DROP_PACKETS_SCRIPT} bridge0
    echo nameserver ${HOST_ADDRESS} >${directory}/resolv.conf
    chmod a+r ${directory}/resolv.conf
    mount --bind ${directory}/resolv.conf /etc/resolv.conf`);
  await setAddresses("ready", [HOST_ADDRESS]);
}

/** Makes name, under DOMAIN, resolve to addresses. */
export async function setAddresses(name: string, addresses: string[]): Promise<void> {
  addressesByName.set(name, addresses);
  const lines = [...addressesByName].flatMap(([key, values]) =>
    values.map((address) => `${address} ${key}.${DOMAIN}\n`),
  );
  writeFileSync(`${directory}/hosts`, lines.join(""));
  dnsServer?.kill("SIGHUP");
  dnsServer ??= spawn(
    "dnsmasq",
    [
      ...["--keep-in-foreground", "--conf-file=/dev/null", "--pid-file", "--user=root"],
      ...["--no-resolv", "--no-hosts", `--addn-hosts=${directory}/hosts`, "--local=/#/"],
      `--log-facility=${directory}/dnsmasq.log`,
    ],
    { stdio: "inherit" },
  );
  await waitUntil(`${name} resolves to ${addresses.join()}`, async () => {
    const results = await lookup(`${name}.${DOMAIN}`, { all: true }).catch(() => []);
    const resolved = results.map((result) => result.address);
    return resolved.sort().join() === addresses.toSorted().join();
  });
}
