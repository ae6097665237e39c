# Decoding each record once

## Problem

A save allocated 18 KB with all nodes up, against 9 KB at 0.4.0. The cause was the [check that drops a malformed record](bugs/X14-malformed-record-halts-node.md). It built new decoders for each
record, and parsed each Protocol Buffers body from a copy, which its handler then parsed again. A read's result, whose note the gateway only passes on, was 23% of all allocation, and the check 5.5% of the loops' CPU.

## Options

| Option | Assessment |
|---|---|
| Reuse the decoders, parse from a scratch buffer, and skip a node's own records | A prototype: 14.9 to 8.5 KB per save with a node down. It still builds each result's objects, and a node's own records lose the protection |
| Leave a result unchecked, and let its few readers tolerate an error | Not built. A client would get the malformed bytes, and each new reader would have to know the rule |
| **The check keeps what it has parsed for the handler, and walks a result in place** | Kept. Every record is still checked |

`WireValidator` derives the walk from the message's descriptor, so a new field needs no change. `WireValidatorTest` sets each byte of a result to each value, and requires that the generated parser accepts whatever the walk accepts.
`SaveAllocationTest` runs three real nodes in one process, and fails if their loops allocate as much as one more copy of a note.

## Result

`headline` on 3 x 6 cores allocated 9.6 to 10.8 KB per save with all nodes up, and 7.9 to 8.6 KB with one down, in six short runs. Release 0.7.0 had 18 to 19 and 15.5 in longer ones, so this is no alternating comparison.
The check now takes 2 to 3% of a loop, which includes the first touch of each record.
