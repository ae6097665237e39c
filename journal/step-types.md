# One table of step types

## Problem

A trial added `TRIM` to the `Operation` enum and nothing else. Every module compiled, and the step committed and deleted its key, because `KeySteps` mapped every unknown operation to the kind `ABSENT`. A field that `StepDigester` omitted would have made two different steps count as one retry.

## Options

| Option | Result |
|---|---|
| One evaluator class for each type | Not built. The steps on one key are evaluated together (a delete discards earlier effects, adds are summed, a trim counts earlier appends), so the classes would share all their state |
| `StepType` in `api`, with exhaustive switches | Chosen. The validator, both halves of the protocol, the client and the commands read one table. Adding `TRIM` then failed to compile at each switch |

A `switch` statement over an enum need not be exhaustive in Java, unlike an expression. The two statements therefore have a `case null`, which makes the compiler check them. The history checker keeps its own mapping from type to record kind, since it would otherwise share a wrong table entry with the server.

## New fields

A fixed field in `StepRecord` for each new parameter would lengthen every step of every save, and need edits in the view, the writer, the reader and the digester. Instead the fields after `digest` travel as one serialized `Step`, which is empty for a save: two more bytes per step, and no allocation. The digest covers those bytes only if there are any, so stored digests are unchanged. The bytes are serialized again from the decoded fields, so their order in the request does not matter.

`StepFieldsTest` derives variants of each step from the protobuf descriptor. A new field fails it until some type accepts the field, the encoding preserves it and the digest depends on it.
