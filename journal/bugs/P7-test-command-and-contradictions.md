# P7: the test command failed on a fresh machine, and documents contradicted each other

**Found by** a model that compiled the promises of release 0.4.0.

**The test command.** Only `.ci/run` installed the tools that `bin/test` needs. `bin/test` now sources `bin/test-tools.sh`, and `.ci/run` only calls it, so
CI on a machine without Chromium or ruff is the test. The fix costs nothing.

**The changelog** listed the scan page limit and the result pacing of 0.4.0 under 0.3.0. They are moved.

| Contradiction | Resolution |
|---|---|
| Slow HTTP readers | A bug: X11 |
| A refused staging request "changed nothing", or "may have staged all" | The Java page describes a call with resends, of which an earlier one may have been unanswered. Leftover intents were a bug: W31 |
| A status query is "always" final | No system can answer without the home's majority. The data model now names that case |
| `ID_REUSED` for an ID that was aborted before any commit | Wording: such an ID has no steps to compare, and stays `ABORTED` |
| The metadata group after the loss of three of five nodes | Wording: one at a time |
| A voter behind a cut link "receives no entries" | Outdated since the detours |
| Two processes with one node ID can both exit | A stall: H17 |
| A repair that needs free space | A stall: H2 and H17 |
| `trust-disks` "never accepts data loss" | Wording: it refuses known losses. An old copy cannot be recognized: L24 |
| Clock jumps change no answer, but a device with a late clock gets `EXPIRED` | Not resolved. With retention, a node cannot tell a new ID with an old timestamp from a purged one, and must not apply the purged one again |
| Replicas "never share" a machine | Wording: except during some moves |
| Deletes on a nearly full disk | Wording: down to half of the reserve. The refusal for good is H2 |
| An upgrade "cannot be undone" | Wording: going back takes a backup and a restore |
| A wait of 8 s with a default timeout of 5 s | Wording: the clients' default is 10 s |
| `openapi.yaml` on `hot_slot`, `/readyz` and `cursor` | Corrected |
