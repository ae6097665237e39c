# Faults that only a deployment shows

These came from trying what operators of etcd, TiKV and Kafka report, and from reading the dependencies' sources. None lost data.

## A renewal that locks out every client

`security add-node node0` took the name for the only host. Every node loaded that certificate and stayed ready, because open connections outlive their handshake.

| Layer | Fix | Alternative |
|---|---|---|
| The command | Without `NAME=`, it keeps the current certificate's hosts | Refusing a bare name would make the routine case an error |
| The node | It runs a mutual handshake with itself in memory, under each advertised host, before it adopts the files | A list of checks for names, key types and usages would repeat the TLS library, and miss its next rule. The handshake also refuses P-521, Ed25519 and a missing usage, with no code for any of them |
| The cluster | Every 2 s, a node opens a new connection to one member. `status` and `safe-to-stop` report TLS errors, and files that a node has refused | The handshake with itself cannot see that the others lack its new authority. Counting timeouts too would raise false alarms on a busy machine, and the replicas report silence anyway |

The same check runs at the start, where there is no earlier certificate to keep. That broke one test, whose certificate lacked the advertised client host because it used only a load balancer. The manual has always required that host.

## A name with several addresses

An address can refuse, drop packets, accept and stay silent, or belong to a node that cannot help, such as the joining node itself behind a headless service.

- Nodes: plain rotation was rejected on paper. A join takes two connections, so with one good and one bad address the second would always meet the bad one.
  An address instead goes last with each attempt, and returns with a useful answer. A node counts as down only if all addresses refuse.
- Java: gRPC's `pick_first` waits for ever for a silent address. `round_robin` uses only connections that have completed the HTTP/2 preface, which covers the three faults without code of our own.
  `random_subsetting` keeps it from connecting to all 1,000 addresses of a large cluster.
- TypeScript: Node.js tries the next address only until TCP connects. The client races `/livez` on up to five, and keeps the winner until a request fails.
- The JVM caches an address for 30 s, which exceeds the 25 s after which a silent replica is demoted. The command now caches for 1 s, and keeps the last answer while DNS is down.

## nginx counts a stream as one body

Its default of 1 MiB reset the Java client's call 158 times in an import of 20 MB. Renewing the call before that limit would take about 80 new calls a second at 40,000 saves/s of 2 kB, and a single request may exceed it anyway.
So the settings are a file that a test runs with nginx, and the client's first reset logs a warning that names the setting.

## RocksDB

- It fixes the period of its age checks at the opening, here at 600 s, so `ttl=1` freed the last deletions only after another write. The period is now 3 s. The earlier test had set it to 1 s, unlike a node; `IdleCompactionTest` opens a node's own store.
- Its Java enum lacks the error reasons of flushes and manifests, so both callbacks that take one threw inside JNI. The property `rocksdb.background-errors` was considered, and rejected because it may also count compactions that wait for space.
  The listener now uses the one callback without that enum: RocksDB fails each flush until it has recovered, and the completed recovery makes the failure permanent.

## The rest

- The idle disk probe set its directory's time, which needs ownership, and counted the refusal as a success. It now creates a file, and `status` reports a probe that cannot run.
- `OVERLOADED` in an outage at 50 saves/s: by reading, a client's last resend has a timeout of as little as 1 ms, which passes in any queue. Such a request now gets `UNAVAILABLE`, unless it has waited for 100 ms and its shard answers. The original run was not repeated.
- Running the image with an empty environment showed that `bin/cedartx` failed without `HOME`.

## Testing containers without an engine

A copy of the manifest's command in a test would drift from it. The tests instead parse the Dockerfile and the manifest, and do what an engine and a kubelet would, with `unshare`, `chroot`, a bridge and dnsmasq.
A static neighbour entry for an unused hardware address drops packets silently, where a blackhole route would fail each connect at once.
