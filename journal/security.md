# How nodes and clients are authenticated

**Problem.** Both ports were plaintext, and anyone who reached them could write or act as a replica.
The fix must not slow the plaintext path, and must work before a cluster exists. The alternatives
below were rejected by reasoning; only the chosen design was built.

| Question | Chosen | Rejected |
|---|---|---|
| Peers | Mutual TLS with one authority per cluster | The cluster ID in the certificate: it does not exist until after the bootstrap, which must be protected too |
| Where tokens live | A file of hashes on each node, reread every second | The metadata group. One command would then reach all nodes, but a node without a majority could not learn of a revocation, and the first token needs a file anyway. The price is a copy to every node |
| Hash | SHA-256, compared with every entry in constant time | A password hash: tokens have 256 random bits, and HTTP authenticates every request |
| When a stream is checked | The token once; then one switch and one comparison per request | A token in each request |
| Revocation | Cancels the token's calls | Refusing each later request: the client would keep its stream and never read its new token |
| Plaintext on a TLS port | Health checks, and a refusal that names the cause | Closing the connection, which a client cannot tell from a dead node and retries until its timeout |
| Key and certificate | One file | Two files: a reload could see a new key with an old certificate |
| Client credentials in commands | Passed explicitly | A process-wide default: `demo` would send a production token to its own local nodes |

Without a security directory, neither the TLS handler, the decorator nor the authorizing dispatcher
is installed.

**Measurements.** The command is in docs/security.md. The three variants ran in alternation on one
32-core machine, and every run verified. "Before" is the parent of the commit that added TLS to nodes.

| Variant | Server CPU per save, µs | Commit p50, ms | Commit p99, ms |
|---|---|---|---|
| Before | 1,066, 927, 954 | 34.6, 12.8, 8.9 | unbounded, 41.4, 35.3 |
| Plaintext | 901, 952, 945 | 14.1, 11.3, 9.6 | 49.0, 31.4, 33.0 |
| TLS | 881, 971, 958 | 18.3, 11.2, 14.1 | 54.9, 35.6, 43.4 |

The first "before" run reached only 17,215 saves/s and failed 27,548 saves; the cause was not
investigated. Plaintext is no slower than before. TLS had the higher p99 in all three pairs, by 4 to
10 ms. At about 950 µs per save, the rest of the path hides the CPU cost of TLS, so measure again
once that has shrunk.

**Wrong guesses.** The check against DNS rebinding refused every host name on loopback, which would
also have refused TLS clients of a machine whose name resolves to loopback; with TLS the certificate
does that job. Slow HTTP tests were blamed on closing the server (2 s), but each request also waited
3 s for Armeria to close its connection; without both waits, 92 tests took 5 s. With only the second
wait they took 329 s.

**Replacing the authority under load.** One run with three nodes and 300 saves/s, on a busy machine,
followed the steps in docs/security.md: no save failed, and every record verified. Peer connections
reopened in about 70 ms. Commit p99 reached about 0.5 s in four of the 22 seconds.
