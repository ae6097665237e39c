# P980: Commits that waited for a rerun's turn made another key refuse its writers

**Found by** an independent tester of the fix for [P940](P940-parked-commits-count-as-writers.md), a model, on real processes. No release has it. **Fixed.**

**Symptom.** A slow client held the reservation of `doc`. Twenty commits a second checked `doc` and put `title`. Of 320 other puts of only `title`, 18 and 20 got `OVERLOADED`, without any fault.

**Cause.** That of P940. A validation gives up its claim in three waits: for an old intent, for a reservation, and for the version that a conflict must report. P940's fix left the writers' queues only in the first, although the tester who found it had named the second as a lead.

**Fix.** One method, `Validation.releaseKeys`, gives up the claim and leaves the queues, except those of the keys that the awaited claim holds. No path can do one without the other. A validation does not enter those queues again, so the estimate errs toward admitting a writer.

**Test.** `RerunFairnessTest#commitsBehindReservationMakeNoOtherKeyRefuseItsWriters` failed before the fix. The tester's script then had no refusal, in one run.
