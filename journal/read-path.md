# The representation of reads

## Problem

At 4b2d922 a read was rebuilt as a protobuf message several times on its way to the store, and so was its result on the way back. Each also built a tree map, a set and several lambdas, and each tick several maps. In a profile of the headline, the classes of reads and ticks allocated 11.2% of 77 KB per save, or 8.6 KB, without the parsing of their frames and the store's threads.

## Decision

- Keys are encoded once, and travel in a `ReadCall` flyweight.
- The leader writes the client's wire format straight from the store's index. The gateway copies those bytes, and for several shards only reorders their records.
- If any key misses the index, or the result exceeds 64 KiB, the store reads all keys but the active counters. That was 0.02 to 0.03 reads per save, of 2. It keeps the rule that shortens logs in one place.
- Tick messages are flyweights, and their rounds are reused.

At ac7a537 and 10,000 saves/s, the same classes allocated 2.1% of 38 KB, or 0.8 KB per save, and took 4.3% of the CPU, against 7.7% before. The new figures leave out the store's fetch of a value, which was being replaced at the same time: 9.2% of the allocation and 2.9% of the CPU. The machine was busy and the loads differ, so the CPU shares show no gain by themselves.

## What remains

A read still allocates its keys and about three small objects on each side. They are not pooled: tick rounds, read queues, confirmations and the store all hold references to a read, and a use after release would be a wrong answer.

A test that compares records from memory with those from the store found that their log cursors differ. Both are right: one names the position after the newest entry, and the other the next entry.
