// The JSON of a request.
import { RefusalError } from "./errors.js";

const MAX_BODY_BYTES = 48 << 20;
const MIN_LARGE_BODY_BYTES = 1 << 20;

/** Returns the JSON of body. Throws RefusalError if a node would not accept its size. */
export function formatBody(body: object): string {
  let text = JSON.stringify(body, formatBigInt);
  if (text.length >= MIN_LARGE_BODY_BYTES) {
    text = JSON.stringify(body, (name, value) => formatBigInt(name, compactValue(value)));
  }
  const sizeBytes = Buffer.byteLength(text);
  if (sizeBytes > MAX_BODY_BYTES) {
    throw new RefusalError(
      "LIMIT_EXCEEDED",
      `body size in bytes is ${sizeBytes}; the limit is ${MAX_BODY_BYTES}`,
    );
  }
  return text;
}

function formatBigInt(name: string, value: unknown): unknown {
  if (typeof value === "number" && !Number.isSafeInteger(value)) {
    throw new RefusalError(
      "INVALID_ARGUMENT",
      `${name}=${value} is not a safe integer; pass a bigint`,
    );
  }
  return typeof value === "bigint" ? value.toString() : value;
}

/** Moves a step's value to value_base64 if that is shorter. An escape takes up to six bytes. */
function compactValue(step: unknown): unknown {
  if (typeof step !== "object" || step === null || !("value" in step) || "value_base64" in step)
    return step;
  const { value, ...fields } = step;
  // A node must see an unpaired surrogate to refuse it, and UTF-8 cannot encode one.
  if (typeof value !== "string" || /\p{Surrogate}/u.test(value)) return step;
  const base64 = Buffer.from(value).toString("base64");
  return base64.length + "_base64".length < Buffer.byteLength(JSON.stringify(value))
    ? { ...fields, value_base64: base64 }
    : step;
}
