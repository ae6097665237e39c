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

**Wrong guesses.** The check against DNS rebinding refused every host name on loopback, which would
also have refused TLS clients of a machine whose name resolves to loopback; with TLS the certificate
does that job. Slow HTTP tests were blamed on closing the server (2 s), but each request also waited
3 s for Armeria to close its connection; without both waits, 92 tests took 5 s. With only the second
wait they took 329 s.

**Replacing the authority under load.** One run with three nodes and 300 saves/s, on a busy machine,
followed the steps in docs/security.md: no save failed, and every record verified. Peer connections
reopened in about 70 ms. Commit p99 reached about 0.5 s in four of the 22 seconds.
