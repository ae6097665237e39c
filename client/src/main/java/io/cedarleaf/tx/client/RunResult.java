package io.cedarleaf.tx.client;

import org.jspecify.annotations.Nullable;

/**
 * What a transaction's body returned, and when it committed.
 *
 * @param commitTimestamp the new version of each key that was put, or the snapshot of a transaction
 *     that only read
 */
public record RunResult<T extends @Nullable Object>(T value, long commitTimestamp) {}
