# H810: many stranded intents depose each new leader

**Found by** the fixer of [H302](H302-scans-of-stranded-intents.md), a model, who ran that script at ten times its size.

**Symptom.** With 510,000 intents of a dead home shard, every read and commit of the healthy shard that held them failed, in 2 of 2 runs. The nodes had heaps of 4 GiB, on a saturated machine.

**Cause.** By a profile, `IntentTable.loadClaims` had a new leader claim the keys of all intents in one turn. Two nodes kept doing so in turn, so each evidently lost its leadership before it served.

**Fix.** The leader claims 128 KiB of intents, or one larger intent, per turn. It serves after the last. It also settles nothing before then, since a resolution could fold a counter above an add that is not claimed yet.

The same script then had no failed unrelated request, with a p99 of 0.4 s at a load of 90 on 32 cores. A run at a load of 240 stranded only 127,500 intents, and failed 5.5% of the unrelated reads; that was not traced.

**Cost.** A failover with more than 128 KiB of intents copies their keys once, and takes a round trip to a worker for each 128 KiB. The copy is still made in one turn.

**Test.** `StrandedRangeTest#newLeaderInheritsIntentsInSeveralTurns`.
