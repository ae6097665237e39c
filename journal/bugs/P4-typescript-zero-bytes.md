# P4: the TypeScript client could not commit 8 MiB of zero bytes

- **Found by** an earlier review by a model (KB31).
- **How it showed.** The commit was refused with `LIMIT_EXCEEDED`.
- **Cause.** The client sent every value that is UTF-8 as a JSON string, in which a zero byte takes six, so the body exceeded 48 MiB.
- **Fix.** In a body of 1 MiB or more, a value goes as `value_base64` if that is shorter. Digests and fingerprints depend only on the bytes.
- **Tests.** "a value of 8 MiB of zero bytes commits" in `tests/client.test.ts`.
- **Cost.** A large body is serialized twice.
