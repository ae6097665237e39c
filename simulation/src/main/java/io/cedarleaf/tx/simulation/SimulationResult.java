package io.cedarleaf.tx.simulation;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of one seed.
 *
 * @param traceDigest a hash of every task's time, every packet's size and every client's response
 * @param failure the stack trace of the failure, or null if the seed passed
 * @param description the configuration, the faults and the final state of the replicas
 */
public record SimulationResult(
    long seed,
    long traceDigest,
    Map<String, Long> eventCounts,
    @Nullable String failure,
    String description) {}
