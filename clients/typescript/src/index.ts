export { CedartxClient, type ClientOptions } from "./client.js";
export {
  AbortedError,
  AlreadyCommittedError,
  CedartxError,
  ConflictError,
  RefusalError,
  UnknownOutcomeError,
} from "./errors.js";
export { generateId } from "./ids.js";
export type { Transaction } from "./transaction.js";
export type * from "./types.js";
