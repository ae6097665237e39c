# Mutation markers instead of patch files

## Problem

Release 0.7.0 had 607 patch files, each of which [removed one safety rule](rule-removal.md). A patch names a path and context lines, so it breaks when a neighbouring line changes. 96 of the last 392 commits edited existing patches, and a planned package move would have broken up to 155. CI checked only that the patches applied, so two stopped being detected without anyone noticing.

## Options

| Option | Assessment |
|---|---|
| Patches with fuzzy or three-way application | Not tried. A match at the wrong line is silent, and the author of a change still cannot see that a line is a tested rule. |
| A switch per rule in the product | Not built. It ships code that disables safety. |
| A generic mutation tester | Not tried. It cannot name a rule or add code, and most of its mutants would concern no safety rule. |
| Markers for one statement or condition, and patches for the rest | The first proposal. Only 294 of the 622 edits have that form, so both mechanisms would have stayed. |
| Markers that can also replace tokens or insert code | Chosen. It expresses all 607 patches. |

[docs/testing.md](../docs/testing.md#rule-removal) has the syntax. The reasons for its details:

- **Tokens, not text.** The formatter wraps both code and comments. Backticks end an operand, so a wrapped marker needs no continuation sign.
- **Exactly one occurrence in the next statement.** With "the first occurrence", an edit could silently redirect a marker.
- **The rule's sentence is on the test.** A marker then usually takes one line of the main source, where a comment often explains the rule already.
- **A tokenizer with bracket matching, not a Java parser.** It finds the end of a statement in about 20 lines, and `--check` takes 2 s without a build. It relies on braces around the branches of `if`.

## Conversion

A script applied each patch, compared the two sources statement by statement, and chose a short, unique edit with balanced brackets. After formatting, a second script compared each generated mutant with its patch's result: all 607 were equal token for token, with the same rule and test. They need 622 markers. None had to be written by hand, against the expectation that a remainder would.

Other changes landed in the 25 minutes before the merge. Ten of the rules had been edited, and their markers were rewritten by hand. Five others had moved or had new neighbours, and their markers were carried over unchanged. Placing a marker by the text of its next line failed once, on the line `request =`; `--check` reported it.

## The runner

The old runner compiled the whole module for each mutant, and repeated the unmutated test each time. The new one compiles only the mutated files, and runs each unmutated test once: 560 runs instead of 607. A mutated constant still recompiles its module, since `javac` inlines constants. Each test has a new JVM, so a mutant cannot leave state for another.

One full run at `98b1d7a6` took 513 s with `--jobs 10`, after a build of 34 s, and 106 CPU minutes in all. It ran under `nice` on a shared 32-core machine with a load average of 20 or more. The old runner was not timed, so the gain of each change is unknown. The median mutant took 4.6 s with its unmutated run, and the slowest, which starts real nodes, 201 s.

606 mutants were detected: 576 by an assertion, and 30 by an invariant.

| Mutant | Finding | Repair |
|---|---|---|
| `transaction-stale-retry` | It survived, although it was detected just before. A new retry after a data loss also covered the test's reads, so the flag that the mutant cleared no longer mattered. Its marker still applied, as its patch would have. | The marker now removes the retry of a stale snapshot itself. |
| `storage-compaction-no-space` | Its scenario passed in 1 of 16 runs. Without the listener, RocksDB recovers by itself, but a flush during the recovery fails as the test expected. In that run, flushes succeeded again after 993 ms. | The scenario also requires that flushes keep failing for 4 s. |

## The full run before 0.9.0

At `51202134`, 1,118 of 1,126 mutants were detected, in 3,808 s with `--jobs 4` on a busy machine. All eight survivors were tests that a change elsewhere had emptied, which CI's 40 recent mutants cannot find. Each is now detected.

| Mutant | Why it survived | Repair |
|---|---|---|
| Five of `repair-salvage-*` | Since cluster version 2, a new cluster flushes within a second to store its version. That put the test's value into the store, so no log had to be searched | `LastCopyTest` writes after that flush |
| `upgrade-dropped-format` | The same flush wrote a checkpoint, whose own check stopped the node | A new case starts at version 1. The old one stays, for the checkpoint |
| `placement-starved-loop` | The node now also counts as slow in that test, which moves its leaders too | A new case has less steal, and asserts that no node counts as slow |
| `flow-credits-of-backlog` | The test compares the goodput with a capacity that it measures, and the mutant lowers both: 1,605 and 1,481 saves/s, against 1,879 and 1,977 | The annotation moved to the test of a power cut's backlog, which fails without the rule |

## CI

`bin/test` runs the 40 mutants whose source or test file changed last, ordered by the history and then by name. That needs no base branch and no date, so a clone of one commit always selects the same ones. The first finding above is the case that this is for: the change and the marker were in one file. It omits the tests that use real time, because the second finding shows that a correct test may detect its mutant only usually. At the time limit the remaining mutants are reported as skipped, so the speed of a machine cannot fail the run.

## Limits

- `--check` does not compile. A renamed identifier in replacement code shows only when that mutant runs.
- A change to a third file can make a mutant survive. Only a full run finds that, or any survivor whose test uses real time.
- A test that asserts on a child process's exit code, or reports its own timeout as an assertion, makes any such failure count as detection.
