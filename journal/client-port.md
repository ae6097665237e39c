# The client port

**Problem.** At `4b2d922` the client port's threads used 8% of the nodes' CPU time and made 10% of their allocation. A batch
was copied into a new array and parsed into objects, which copied each value again. The gateway then rebuilt each request and
each response. A save over HTTP cost 4.8 times one through the Java client, and the load generator used about 90 µs per save.

Every figure below is from a single run on a machine with about two runnable threads per core, unless it says otherwise.
Profile shares and allocation are usable; times vary by a third between equal runs.

## Decoding in place

| Option | Result |
|---|---|
| Generated classes, parsed on the loop | Not built: it moves the garbage without removing it |
| QuickBuffers | Not built. It needs a second code generator, and a new dependency for the client, which shares the validator |
| Views over Agrona buffers | Not built. Agrona would make the client's users pass `--add-opens` |
| Views over an array, with `CodedInputStream` (chosen) | One copy into a pooled array, and one decoder object per decoding |

The validator now works on the views, in the client too, so it exists once. gRPC, HTTP and the simulator all submit bytes, and
the simulator overwrites them after the call. `ExecuteStream` uses Armeria's deframer without the marshaller.

| `cedarleaf`, 3 x 3 cores, saturated | Before (`cff47cc`) | After (`122661a`) |
|---|---:|---:|
| CPU share: network threads | 9.0% | 7.3% |
| CPU share: submitting and answering on the loops | 2.8% | 4.2% |
| Allocation share: network threads | 9.9% | 0.7% |
| Allocation share: submitting and answering on the loops | 3.1% | 12.2% |

**By itself this gained nothing.** The gateway still built a `CommitRequest` for the coordinator, and serialized a `ReadResult`
object, so the work only moved. Those two were 7.3% and 6.6% of all allocation in a later profile. They went away when commits
became step lists and leaders began to write the public `ReadResult` bytes. After that, at 15,000 saves/s, the network
threads and the gateway had 12% of 319 µs per save, and 35% of 13 KB, of which the step list was 20 points.

A commit's step list is still a new array, of about the note's size. It outlives the batch for resends, and a coordinator on the
same loop keeps it beyond the client's timeout. A pool would need reference counts, and was not tried.

A differential test against the generated parser found one disagreement. Given the bodies A, B, A in one request, that parser
merges both As, while the specification keeps the last. A staged step could then have been validated in one form and forwarded
in another. A request with several bodies is therefore normalized by the generated parser first.

## Wake-ups

I expected parsing and serialization to be most of these threads' time. They were a third; the rest is system calls, wake-ups
and HTTP/2, paid per batch.

| Variant | Network threads' CPU share | Of which sleeping and waking |
|---|---:|---:|
| A timer per stream paces the writes (`122661a`) | 7.3% | 2.3% |
| The threads sleep between polls, and flushes are consolidated (kept) | 5.1% | 1.2% |

The second run was more overloaded, so its first figure overstates the gain. Pacing the thread also covers reads and HTTP, and
replaced the timer. What remains is mostly fixed cost per poll: at 10,000 saves/s the threads of three nodes used 36 to 57 µs
per save in five runs. On separate machines at 22,000 saves/s they had 2.8% of the samples.

## HTTP

In a warm profile of `4b2d922`, the network threads had 20% of the samples: system calls 6.1, waking 1.9, JSON 2.7, and the
rest Armeria and Netty. Armeria sent the headers and the body as two packets, the second costing 1.8. They are now one.
Letting Armeria aggregate small bodies was written and dropped, because it would buffer them before authentication.

Two causes were in the benchmark. The JIT compiler had 40% of the samples after 30 s of HTTP load, and the default warm-up is
4 s. And `java.net.http.HttpClient` limited the rate, so fixed costs were divided among fewer saves; the benchmark now uses
`HttpURLConnection`. Three nodes on 8 cores, after at least 30 s of HTTP load:

| Nodes | HTTP client | HTTP saves/s | CPU per HTTP save, µs | Through the Java client, µs |
|---|---|---|---|---|
| `4b2d922` | `HttpClient` | 7,393 | 478 | 267 |
| `122661a` | `HttpClient` | 7,232 | 598 | 225 |
| With pacing and one packet | `HttpClient` | 7,671 | 558 | 256 |
| `d989a58` | `HttpClient` | 12,743, 8,742, 5,935, 7,288 | 311, 537, 462, 503 | 210 |
| Later, with values written once | `HttpClient` | 7,886, 6,216 | 381, 515 | 237, 163 |
| The same cluster | `HttpURLConnection` | 13,335, 10,007, 16,046 | 389, 492, 329 | 237, 163 |

Adjacent runs of the last row give ratios of 2.1 and 2.0. These runs do not show that the goal of 2 is met, or even a gain:
`4b2d922` had 1.8 under the same conditions, not the 4.8 of an idle machine. The network threads still have 22% of the samples.
Serving `/v1/` on Netty without Armeria was not built; it would duplicate authentication and the guards.

## The Java client and the generator

In a profile, the drivers' sleeps had 10% of the samples, validation 6%, serializing again on the client's thread 4%, comparing
notes byte by byte 2%, and the network threads 28%. Now a request is serialized once, by its caller, and a send appends its ID
and timeout. A driver sleeps for at least 0.25 ms; latency still counts from the due time.

CPU per save of the generator's driver, client and network threads, alternately against one cluster at 10,000 saves/s:

| Before | After |
|---|---|
| 114, 104 µs | 74, 94, 81 µs |

The changes were not measured separately. In the three runs with equal latency the gain was about 14%.

## What the port's threads still cost

In a profile of `cedarleaf` at 15,000 saves/s they had 7.7% of the nodes' samples: writing packets 2.8, sleeping and waking 1.7,
reading packets and HTTP/2 1.6, and routing the requests 0.9. They made 4.8% of the allocation, all of it per batch and none kept
beyond the batch's responses. A quarter was a new view for routing each batch, which is now reused.

**Sending responses with the next input lost** ("Send a busy stream's responses when its next requests arrive", reverted). With 16 or more
requests unanswered, responses waited until a batch woke the port's thread anyway, for at most 1 ms and a quarter of those requests. Two clusters
ran at the same time, one with it and one without, on a machine with two to three runnable threads per core. Both were overloaded. Three windows of 10 s each:

| Offered saves/s | Port µs per save, with | Without | Sleeps of the port's threads per save, with | Without |
|---:|---|---|---|---|
| 5,000 | 39, 43, 33 | 36, 40, 28 | 0.16, 0.22, 0.20 | 0.12, 0.19, 0.16 |
| 8,000 | 19, 21, 21 | 17, 18, 18 | 0.05, 0.07, 0.09 | 0.04, 0.05, 0.07 |

The number of writes hardly changed, because delayed loops already make large batches, and the timer added wake-ups. An idle machine, with
its short turns, may differ; it was not measured. The most to gain there is the difference between all nodes up and one down, 12 µs per save.

The generator's profile has the same shape: 38% network threads, 37% the client's thread including the checks of the replies, and 18% the driver.
Nothing in the client's own code is above 4%, and it was not changed.

**The leaked buffers** that tests logged were batches queued for a loop that had halted or closed. Such a loop skips its tasks, and the release was
part of the task. Frames between loops had the same defect.

## HTTP and the kind of ID

The benchmark compared HTTP under random UUIDs with the Java client under generated IDs. A random ID usually makes a fourth shard the home, and needs
a lookup of its final record: that lookup alone was 7% of an HTTP save. `http_generated_id` now separates the two. Server CPU per save in µs, in
order of time on one warm cluster for each row, with the machine overloaded:

| Cluster | `save` | `own_id` | `http` | `http_generated_id` |
|---|---|---|---|---|
| First | 204, 186 | 262, 267 | 389, 432 | |
| Second | 179, 197 | 357, 304 | 384, 616 | 413, 357 |

Under the same kind of ID the ratios are 1.1 to 2.0 and 1.8 to 2.3; across the kinds, 1.9 to 3.1. The port's threads have 27% of an HTTP save: system calls 8.4, parsing and
formatting JSON 3.8, and most of the rest Armeria and Netty, with no part above 1.5. The timers, header copies and futures of our own code add up to about 3%, and were left.
