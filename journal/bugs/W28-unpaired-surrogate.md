# W28: text with an unpaired surrogate was altered

- **Found by** independent testers of the clients and of the operator's tools, both models.
- **How it showed.** An HTTP scan for the prefix `\ud83d` returned the items under `?`. `import` stored UTF-16 text with U+FFFD and without the next character.
- **Cause.** Three encoders and decoders replace malformed text silently: Protocol Buffers, `String.getBytes` and Jackson.
- **Fix.** A search for the same mistake found five more entries. All seven now refuse the text: a scan's partition and prefix; a UTF-16 import; an import with overlong or surrogate UTF-8 sequences; a Java transaction ID, where `"a\ud83d"` equalled `"a?"`; a TypeScript ID, which threw `URIError`; an HTTP body in UTF-16 whose bytes are also valid UTF-8; and an item in a Java transaction that then scans, because `Key.getItemBytes` rewrites the key in place. A decoder that throws fails a buffer ahead of the parser, at the wrong line, so `JsonInput` substitutes U+0000, which JSON forbids everywhere.
- **Tests.** `RequestValidatorTest.refusesToSerializeScanWithUnpairedSurrogate`, `ImportExportTest.refusesMalformedText`, `HttpRefusalTest.refusesOtherEncodings`, `TransactionIdsTest.refusesUnpairedSurrogate`, `TransactionTest.refusesStepWhoseItemAScanWouldAlter`, and `tests/client.test.ts`.
- **Cost.** An HTTP body in UTF-16, which the manual never allowed, is refused even if it is ASCII.
