package io.cedarleaf.tx.client;

import java.util.random.RandomGenerator;

/** Everything nondeterministic that a client uses. A simulation supplies its own. */
public record ClientEnvironment(
    Transport transport, Scheduler scheduler, ClientClock clock, RandomGenerator random) {}
