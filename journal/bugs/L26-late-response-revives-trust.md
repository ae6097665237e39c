# L26: a late response revives a trust that has ended

**Found by** Raft's seeded simulation (seed 18682 of `TRUST_AND_DEMOTION`), after other changes had shifted its seeds. Not shown on real processes.

**Symptom.** A replica is trusted, admitted, and demoted again within one term. A response from the time of the trust arrives late. The leader then counts that
replica for a vacant slot, and commits without the other voter. That voter keeps a membership of two, and one old copy of the leader's disk erases the commits.

**Cause.** `Replicator.acceptSender` takes the trust of every response, however old, and applies it to later acknowledgments.

**Open.** A fix would accept a trust only from a response that covers every acknowledgment counted so far.

**Test.** `TrustTest#ignoresTheTrustOfALateResponse`, an expected failure.
