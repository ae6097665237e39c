// Runs the pods of deploy/kubernetes/cedartx.yaml as a kubelet would, each in namespaces of its own.
import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { openSync, readFileSync, writeFileSync } from "node:fs";
import { parseAllDocuments } from "yaml";
import { runCedartx, runCommand, waitUntil } from "../commands.js";
import { buildImage, type Image, IMAGE_ROOT } from "./image.js";
import {
  directory,
  DOMAIN,
  DROP_PACKETS_SCRIPT,
  runScript,
  setAddresses,
  startNetwork,
} from "./network.js";

type ProbeName = "startupProbe" | "livenessProbe" | "readinessProbe";

interface Container extends Record<ProbeName, { httpGet: { path: string; port: string } }> {
  command: string[];
  env: { name: string; valueFrom: { fieldRef: { fieldPath: string } } }[];
  ports: { name: string; containerPort: number }[];
  volumeMounts: { name: string; mountPath: string; readOnly?: boolean }[];
}

interface Resource {
  kind: string;
  metadata: { name: string; namespace: string };
  data: Record<string, string>;
  spec: {
    serviceName: string;
    replicas: number;
    template: {
      spec: {
        securityContext: { runAsUser: number; runAsGroup: number; fsGroup: number };
        containers: [Container];
        volumes: { secret?: { defaultMode: number } }[];
      };
    };
  };
}

/** The only settings that differ from the manifest. */
const SMALL_NODE_CONFIG = 'shards = 6\nloops = 1\nstore-memory-mib = 64\nwarm-up = "0s"\n';
const JAVA_OPTIONS = "-Xms256m -Xmx512m -XX:TieredStopAtLevel=1";
export const NODE_SECRETS = `${directory}/secrets/nodes/pods`;

const resources = parseAllDocuments(readFileSync("deploy/kubernetes/cedartx.yaml", "utf8")).map(
  (document) => document.toJS() as Resource,
);
const findResource = (kind: string) =>
  resources.find((resource) => resource.kind === kind) ?? assert.fail(`no ${kind}`);
const statefulSet = findResource("StatefulSet");
const { securityContext, containers, volumes } = statefulSet.spec.template.spec;
const [container] = containers;
let nextAddressSuffix = 10;

export class Pod {
  readonly name: string;
  readonly hostName: string;
  address = "";
  secretMode = volumes.find((volume) => volume.secret)?.secret?.defaultMode ?? 0o644;
  readonly #image: Image;
  readonly #directory: string;
  #sandbox: ChildProcess | undefined;
  #process: ChildProcess | undefined;

  constructor(image: Image, ordinal: number) {
    this.#image = image;
    this.name = `${statefulSet.metadata.name}-${ordinal}`;
    this.hostName = `${this.name}.${statefulSet.spec.serviceName}.${DOMAIN}`;
    this.#directory = `${directory}/${this.name}`;
  }

  /** Creates the pod with a new address, on the volumes of its predecessor if there was one. */
  async start(): Promise<void> {
    const suffix = nextAddressSuffix++;
    this.address = `10.0.0.${suffix}`;
    await this.#prepareVolumes();
    const mounts = container.volumeMounts.map(
      ({ name, mountPath, readOnly }) =>
        `mount --bind -o ${readOnly ? "ro" : "rw"} ${this.#directory}/${name} ${IMAGE_ROOT}${mountPath}`,
    );
    const script = `${mounts.join("\n")}
      mount -o remount,bind,ro ${IMAGE_ROOT}
      echo ${this.name} >/proc/sys/kernel/hostname
      echo started
      exec sleep infinity`;
    const sandbox = spawn("unshare", ["--net", "--uts", "--mount", "bash", "-euc", script], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    this.#sandbox = sandbox;
    await once(sandbox.stdout, "data");
    await runScript(`
      ip link add pod${suffix} type veth peer name eth0 netns ${String(sandbox.pid)}
      ip link set pod${suffix} master bridge0 up`);
    await this.configureNetwork(`
      ip link set lo up
      ip link set eth0 up
      ip address add ${this.address}/24 dev eth0
      ${DROP_PACKETS_SCRIPT} eth0`);
    await this.#publishAddresses([this.address]);
    const log = openSync(`${this.#directory}/log`, "a");
    this.#process = spawn("nsenter", this.#createArguments(container.command), {
      stdio: ["ignore", log, log],
    });
  }

  /** Deletes the pod and its address, and returns the exit code of its container. */
  async stop(): Promise<unknown> {
    const process = this.#process ?? assert.fail(`${this.name} has not started`);
    process.kill("SIGTERM");
    await once(process, "exit");
    await this.#publishAddresses([]);
    this.#sandbox?.kill("SIGKILL");
    return process.exitCode;
  }

  runEntrypoint(...commandArguments: string[]): Promise<string> {
    const command = [...this.#image.entrypoint, ...commandArguments];
    return runCommand("nsenter", ...this.#createArguments(command));
  }

  configureNetwork(script: string): Promise<string> {
    const target = `--target=${String(this.#sandbox?.pid)}`;
    return runCommand("nsenter", target, "--net", "bash", "-euc", script);
  }

  /** Replaces all files of the secret at once, through the links that a kubelet creates. */
  async updateSecret(sourceDirectory: string): Promise<void> {
    await runScript(`
      cd ${this.#directory}/security
      version=$(mktemp -d ..XXXXXX)
      chmod 0755 $version
      install -g ${securityContext.fsGroup} -m ${this.secretMode.toString(8)} -t $version ${sourceDirectory}/*
      ln -s $version ..new && mv -T ..new ..data
      for name in $(ls $version); do [ -e $name ] || ln -s ..data/$name $name; done`);
  }

  async waitForProbe(name: ProbeName): Promise<void> {
    const { path, port } = container[name].httpGet;
    const portNumber = container.ports.find((entry) => entry.name === port)?.containerPort;
    await waitUntil(`the ${name} of ${this.name} passes`, async () => {
      assert.equal(this.#process?.exitCode, null, this.readLog());
      const url = `http://${this.address}:${String(portNumber)}${path}`;
      const response = await fetch(url).catch(() => undefined);
      await response?.text();
      return response?.ok === true;
    });
  }

  readLog(): string {
    return readFileSync(`${this.#directory}/log`, "utf8");
  }

  #publishAddresses(addresses: string[]): Promise<void> {
    return setAddresses(`${this.name}.${statefulSet.spec.serviceName}`, addresses);
  }

  /** The node has access only through its group, also to the files of an earlier pod. */
  async #prepareVolumes(): Promise<void> {
    const paths = container.volumeMounts.map((mount) => IMAGE_ROOT + mount.mountPath);
    await runScript(`
      umask 022
      mkdir -p ${paths.join(" ")} ${this.#directory}/{${container.volumeMounts.map((mount) => mount.name).join()}}
      cd ${this.#directory}
      chown -R 0:${securityContext.fsGroup} data counter
      chmod -R g+rwX data counter
      chmod 1777 tmp`);
    for (const [name, content] of Object.entries(findResource("ConfigMap").data))
      writeFileSync(`${this.#directory}/config/${name}`, content + SMALL_NODE_CONFIG);
    await this.updateSecret(NODE_SECRETS);
  }

  #createArguments(command: string[]): string[] {
    const user = `${securityContext.runAsUser}:${securityContext.runAsGroup}`;
    assert.equal(user, this.#image.user);
    const fields: Record<string, string> = {
      "metadata.name": this.name,
      "metadata.namespace": statefulSet.metadata.namespace,
    };
    return [
      ...[`--target=${String(this.#sandbox?.pid)}`, "--net", "--uts", "--mount"],
      ...["chroot", `--userspec=${user}`, IMAGE_ROOT, "/usr/bin/env", "--ignore-environment"],
      ...Object.entries(this.#image.environment).map((entry) => entry.join("=")),
      ...container.env.map(
        ({ name, valueFrom }) => `${name}=${String(fields[valueFrom.fieldRef.fieldPath])}`,
      ),
      `CEDARTX_JAVA_OPTIONS=${JAVA_OPTIONS}`,
      ...command,
    ];
  }
}

/** Follows the installation in docs/containers.md. */
export async function installCluster(): Promise<{ image: Image; pods: [Pod, Pod, Pod] }> {
  process.umask(0o022);
  await startNetwork();
  const image = await buildImage();
  const pods: [Pod, Pod, Pod] = [new Pod(image, 0), new Pod(image, 1), new Pod(image, 2)];
  assert.equal(statefulSet.spec.replicas, pods.length);
  for (const pod of pods) await pod.start();
  await pods[0].waitForProbe("startupProbe");
  await pods[0].runEntrypoint("node", "init", "--data-directory=/data/node");
  for (const pod of pods) {
    await pod.waitForProbe("readinessProbe");
    await pod.waitForProbe("livenessProbe");
  }
  return { image, pods };
}

/** Runs a command through host, and returns its output, whatever its exit code is. */
export function tryCedartx(host: string, ...commandArguments: string[]): Promise<string> {
  return runCedartx(...commandArguments, `--endpoints=${host}:7400`).catch((error: unknown) => {
    const { stdout, stderr } = error as { stdout: string; stderr: string };
    return stdout + stderr;
  });
}

export async function waitForStatus(host: string, expectedText: string): Promise<void> {
  let text = "";
  await waitUntil(`the status says "${expectedText}"`, async () => {
    text = await tryCedartx(host, "status");
    return text.includes(expectedText);
  }).catch((error: unknown) => assert.fail(`${String(error)}; it says:\n${text}`));
}
