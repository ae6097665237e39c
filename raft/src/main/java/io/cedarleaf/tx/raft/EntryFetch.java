package io.cedarleaf.tx.raft;

/**
 * A request for durable entries from firstIndex up to lastIndex, inclusive. The driver stops after
 * about maxBytes, but returns at least one entry if firstIndex still exists.
 *
 * @param consumerId the node that needs the entries; opaque to the driver
 */
public record EntryFetch(int consumerId, long firstIndex, long lastIndex, int maxBytes) {}
