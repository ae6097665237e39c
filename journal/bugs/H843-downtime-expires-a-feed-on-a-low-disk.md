# H843: On a low disk, a downtime expires a healthy feed

**Found by** an independent tester, a model, by reading. A scripted scenario confirmed it; it was not run on real processes. **Fixed.**

**Symptom.** With under two reserves free, the first leader after a power cut of two minutes expires every feed, also that of a continuous backup.

**Cause.** `RetentionLimit` takes a feed's lag for the history that it retains, but a downtime adds lag and no history.

**Fix.** In the first 30 s of a term, a feed has the rule of a pin ([H803](H803-small-burst-releases-an-old-pin.md)): it expires only if the node has written a quarter of a reserve since its position. A shard that already refuses new data gives no such time.

**Rejected.** That rule at all times: a dead feed would keep a full, idle disk from freeing what an operator deletes.

**Tests.** `RetentionLimitTest#keepsAFeedForAWhileAfterAnOutage`, with the mutation `retention-feed-grace`, and `#expiresAFeedSoonAfterAnOutageIfWritesFillTheDisk`.

**Cost.** A dead feed can outlast a change of leader by 30 s or a quarter of a reserve.
