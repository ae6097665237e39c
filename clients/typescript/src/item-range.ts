import type { ItemRange, Key } from "./types.js";

/** Compares UTF-8 bytes, as a node does. */
export function compareItems(left: string, right: string): number {
  return Buffer.compare(Buffer.from(left), Buffer.from(right));
}

export function isInRange(
  { partition, item }: Required<Key>,
  range: ItemRange & { partition: string },
): boolean {
  return (
    partition === range.partition &&
    item.startsWith(range.prefix ?? "") &&
    (!range.start || compareItems(item, range.start) >= 0) &&
    (!range.end || compareItems(item, range.end) < 0)
  );
}
