# P993: `status` advised a recovery beside a starting node, with a command that was refused

**Found by** an independent tester of the fix for P308, a model, on real processes. **Fixed.**

**Symptom.** With one node dead and one starting, `status` advised restarting both, or accepting a loss. The command that it named lacked `--lost-nodes`, without which a recovery is refused while nodes do not answer.

**Cause.** P308's fix recognized starting nodes only if all missing nodes were starting.

**Fix.** A node that answers never counts as down in this advice. Each advice for nodes that are gone names `--lost-nodes`.

**Tests.** Two cases of `DeadNodeAdviceTest` failed before the fix.
