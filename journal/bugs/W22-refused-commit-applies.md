# W22: a refused commit applied when its frame was duplicated

**Found by** an independent tester of client histories, a model, after an earlier review had suspected it.

**How it showed.** A proxy duplicated frames between nodes while a disk crossed its reserve. 13 commits in one run, and 39 in another, got `DISK_FULL` and applied all the same. Refused staging requests were staged.

**Cause.** A forwarding node took a refusal as definite if it had sent the call only once. The home judged each copy by itself, and a refusal leaves no record, so a later copy could pass. The same held for `OVERLOADED`, `STEP_MISSING` and every other refusal that can end, and for a redirect. In the other order, a shard could refuse the copy of a staging request that had succeeded.

**Fix.** The loop that refuses or redirects a send fences it, and checks the fence right before it starts a commit or staging, so that a copy which was waiting is caught too. The fence is exact for 4,096 sends and a watermark per caller beyond, and a false match costs only a redirect. It is lost in a restart, but a restarted node leads only in a later term, and now redirects sends for earlier terms. A shard confirms steps that are listed and present without testing its limits.

Rejected: recording refusals in the log needs the disk that is full, and would use up the ID. A watermark alone would starve calls that wait for a tick while their neighbours are refused. Fencing the whole call, not one send, was built first; it also redirected each resend after a lost refusal.

**Tests.** `DuplicatedCallTest`. Each of its tests fails without one of these rules (`tools/mutations/transaction-fence-*`, `transaction-stage-repeat`).

**Cost.** One more round trip for the first commit that a loop sends to a shard whose term it does not know. Up to 0.4 MiB per loop. The header of a call now carries a term and a send number.
