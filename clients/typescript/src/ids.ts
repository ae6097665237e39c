import { createHash, randomBytes } from "node:crypto";
import type { CommitStep } from "./types.js";

const SLOT_MASK = 0xffff;
const UUID_PATTERN = /^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/i;
const CRC32C_POLYNOMIAL = 0x82f63b78;

/** Returns a version 7 UUID whose home is the shard of the first write, which saves a round trip. */
export function generateId(steps: readonly CommitStep[] = []): string {
  return generateIdAt(Date.now(), steps);
}

export function generateIdAt(epochMillis: number, steps: readonly CommitStep[]): string {
  const inlineSteps = steps.filter((step) => "op" in step);
  const first = inlineSteps.find((step) => !step.op.startsWith("check")) ?? inlineSteps[0];
  const bytes = randomBytes(16);
  bytes.writeUIntBE(epochMillis, 0, 6);
  bytes.writeUInt8(0x70 | (bytes.readUInt8(6) & 0x0f), 6);
  bytes.writeUInt8(0x80 | (bytes.readUInt8(8) & 0x3f), 8);
  if (first) {
    const offset = getSlot(first.partition) - hashIdPrefix(bytes);
    bytes.writeUInt16BE(offset & SLOT_MASK, 14);
  }
  return bytes.toString("hex").replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

/** An ID's slot is its last 16 bits plus this checksum of the rest, with two zero bytes inserted. */
export function hashIdPrefix(id: Buffer): number {
  return computeCrc32c(Buffer.concat([id.subarray(0, 8), Buffer.alloc(2), id.subarray(8, 14)]));
}

/** Returns the slot of a transaction's home. A node hashes an id that is no UUID to one of version 8. */
export function getHomeSlot(id: string): number {
  const isUuid = UUID_PATTERN.test(id);
  const bytes = isUuid
    ? Buffer.from(id.replaceAll("-", ""), "hex")
    : createHash("sha256").update(id).digest();
  if (!isUuid) bytes.writeUInt8(0x80 | (bytes.readUInt8(6) & 0x0f), 6);
  return (bytes.readUInt16BE(14) + hashIdPrefix(bytes)) & SLOT_MASK;
}

export function getSlot(partition: string): number {
  return computeCrc32c(Buffer.from(partition)) & SLOT_MASK;
}

function computeCrc32c(bytes: Uint8Array): number {
  let checksum = ~0;
  for (const byte of bytes) {
    checksum ^= byte;
    for (let bit = 0; bit < 8; bit++) {
      checksum = (checksum >>> 1) ^ (checksum & 1 ? CRC32C_POLYNOMIAL : 0);
    }
  }
  return ~checksum;
}
