// Executes packaging/Dockerfile without a container engine. This machine's programs and JDK take
// the place of the base image.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { runCommand } from "../commands.js";
import { directory, runScript } from "./network.js";

export const IMAGE_ROOT = `${directory}/image`;
const JAVA_HOME = "/opt/java/openjdk";
/** What the server archive has in each directory. */
const CONTEXT_FILES: Record<string, string> = {
  bin: "bin/cedartx bin/java-home.sh bin/node-jvm-options.sh",
  lib: ".build/current/*.jar",
};

export interface Image {
  environment: Record<string, string>;
  user: string;
  entrypoint: string[];
}

export async function buildImage(): Promise<Image> {
  const image: Image = {
    environment: { JAVA_HOME, PATH: `${JAVA_HOME}/bin:/usr/bin:/bin` },
    user: "0:0",
    entrypoint: [],
  };
  for (const line of readFileSync("packaging/Dockerfile", "utf8").split("\n")) {
    const [instruction = "", ...words] = line.split(" ");
    const text = words.join(" ");
    if (instruction === "FROM") {
      await mountBaseImage();
    } else if (instruction === "COPY") {
      const [source = "", target = ""] = words;
      const files = CONTEXT_FILES[source] ?? assert.fail(`the archive has no ${source}`);
      await runScript(`install -D -t ${IMAGE_ROOT}${target} ${files}`);
    } else if (instruction === "RUN") {
      await runCommand("chroot", IMAGE_ROOT, "/bin/sh", "-c", text);
    } else if (instruction === "ENV") {
      const [name = "", value = ""] = text.split("=");
      image.environment[name] = value.replace(`$${name}`, image.environment[name] ?? "");
    } else if (instruction === "USER") {
      image.user = text;
    } else if (instruction === "ENTRYPOINT") {
      image.entrypoint = JSON.parse(text) as string[];
    } else {
      assert.ok(["", "#", "VOLUME", "EXPOSE"].includes(instruction), `unsupported: ${line}`);
    }
  }
  return image;
}

/** The mounts exist only in this mount namespace. */
async function mountBaseImage(): Promise<void> {
  await runScript(`
    umask 022
    mkdir -p ${IMAGE_ROOT}
    mount -t tmpfs -o mode=0755 image ${IMAGE_ROOT}
    cd ${IMAGE_ROOT}
    install -D -m 0644 /etc/resolv.conf ".$(realpath /etc/resolv.conf)"
    for name in bin dev etc lib lib64 proc sbin sys usr; do
      if [ -e /$name ]; then mkdir -p $name && mount --rbind /$name $name; fi
    done
    mkdir -p .${JAVA_HOME}
    mount --bind "$JAVA_HOME" .${JAVA_HOME}`);
}
