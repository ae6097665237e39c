# Frames and log entries without objects

## Problem

A frame was a tree of Protocol Buffers objects. The receiver copied it into a new array, which every entry in it then kept alive.
At 27,700 saves/s, frames, Raft and the loop's scheduling allocated 16% of the 77 KB per save, and used 13% of the CPU.

## What each step gained

Shares of a three-node profile under `cedarleaf`, without compiler threads. A sample belongs to the innermost class of this
repository on its stack. Each row is one run on a shared machine. The rates differ, and other changes landed between the rows, so
only the allocation is comparable.

| Step | Allocated per save, of a total of | CPU: frames | Raft | Scheduling |
|---|---:|---:|---:|---:|
| `4b2d922` | 12.3 KB of 77 | 5.6% | 1.7% | 2.4% |
| Records in pooled buffers, with each message still parsed from a copy | 12.5 KB of 81 | 2.2% | 3.2% | 3.3% |
| Raft's messages as flyweights, and pooled entries | 0.3 KB of 56 | 1.7% | 3.4% | 3.2% |
| No timer for the end of a turn, and no set of waiting leaders | 0.2 KB of 38 | 1.9% | 5.7% | 3.3% |

Records alone saved no allocation, as an adapter serialized each message into an array of its own. The kernel's share for these
parts is not in the table; it stayed between 1.9 and 3.2%.

**Raft's share of the CPU did not fall.** It now includes the copies of entry bytes, which were counted under frames before. No
method of it exceeds 0.6%. The guess that its `TreeMap`s and lambdas were a large cost was wrong: all of Raft was 1.7%.

## Decisions

- **Copy, and count no references.** An entry could point into the socket's buffer. One slow follower would then pin whole
  buffers, and every holder would need a release. The copy into the pool costs 0.2 to 0.6% of the CPU, and leaves one rule:
  bytes are valid during the call. A follower copies a value twice, into the pool and into the log's buffer, and once more if its
  frame spans two socket reads or arrives at another loop. A leader also copies it into one frame per follower, so it misses the
  goal of two copies. The zero-copy design was not built.
- **One pool per loop,** in powers of two, newest first. A ring per group would hold its peak size for each of up to thousands
  of groups. A loop's pool retains at most 11 MiB.
- **Fixed-width fields cost bytes.** An append response grew from 30 to 94 bytes. In `simulate scale --nodes 60 --rate 40000`, a
  node sends 3.0 MB/s instead of 2.4, the transaction messages' growth included.
- **A connection checks only a frame's structure.** A frame with a bad length or kind closes the connection. A malformed body
  now stops the receiving node, like any violated invariant, since it is found in the middle of a turn.
