package io.cedarleaf.tx.client;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.CounterBounds;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.KeyRecord;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ScanRequest;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.api.proto.Version;
import java.time.Duration;
import java.util.List;

/** A blocking view of {@link Transaction}, which documents the methods. */
public final class BlockingTransaction {
  private final BlockingClient client;
  private final Transaction transaction;

  BlockingTransaction(BlockingClient client, Transaction transaction) {
    this.client = client;
    this.transaction = transaction;
  }

  public TransactionId getId() {
    return transaction.getId();
  }

  public int getStagedStepCount() {
    return transaction.getStagedStepCount();
  }

  public KeyRecord read(Key key) {
    return client.waitFor(() -> transaction.read(key));
  }

  public List<KeyRecord> read(List<Key> keys) {
    return client.waitFor(() -> transaction.read(keys));
  }

  public List<KeyRecord> read(List<Key> keys, int entryLimit) {
    return client.waitFor(() -> transaction.read(keys, entryLimit));
  }

  public List<KeyRecord> readUnvalidated(List<Key> keys) {
    return client.waitFor(() -> transaction.readUnvalidated(keys));
  }

  public List<KeyRecord> readUnvalidated(List<Key> keys, int entryLimit) {
    return client.waitFor(() -> transaction.readUnvalidated(keys, entryLimit));
  }

  public List<KeyRecord> scan(String partition, String prefix) {
    return client.waitFor(() -> transaction.scan(partition, prefix));
  }

  public List<KeyRecord> scan(ScanRequest request) {
    return client.waitFor(() -> transaction.scan(request));
  }

  public List<KeyRecord> scanUnvalidated(ScanRequest request) {
    return client.waitFor(() -> transaction.scanUnvalidated(request));
  }

  public List<KeyRecord> scanUnvalidated(String partition, String prefix) {
    return client.waitFor(() -> transaction.scanUnvalidated(partition, prefix));
  }

  public void put(Key key, ByteString value) {
    transaction.put(key, value);
  }

  public void put(Key key, ByteString value, Version expectedVersion) {
    transaction.put(key, value, expectedVersion);
  }

  public void put(Key key, ByteString value, Duration ttl) {
    transaction.put(key, value, ttl);
  }

  public void put(Key key, ByteString value, Version expectedVersion, Duration ttl) {
    transaction.put(key, value, expectedVersion, ttl);
  }

  public void delete(Key key) {
    transaction.delete(key);
  }

  public void delete(Key key, Version expectedVersion) {
    transaction.delete(key, expectedVersion);
  }

  public void deleteRange(ItemRange range) {
    transaction.deleteRange(range);
  }

  public void add(Key key, long delta) {
    transaction.add(key, delta);
  }

  public void add(Key key, long delta, CounterBounds bounds) {
    transaction.add(key, delta, bounds);
  }

  public void append(Key key, ByteString value) {
    transaction.append(key, value);
  }

  public void trimThrough(Key key, EntryPosition position) {
    transaction.trimThrough(key, position);
  }

  public void trimToNewest(Key key, int entryCount) {
    transaction.trimToNewest(key, entryCount);
  }

  public void check(Key key, Version expectedVersion) {
    transaction.check(key, expectedVersion);
  }

  public TransactionId stage() {
    return stage(Duration.ZERO);
  }

  public TransactionId stage(Duration lifetime) {
    return client.waitFor(() -> transaction.stage(lifetime));
  }

  public Outcome commit() {
    return client.waitFor(transaction::commit);
  }

  public Outcome abort() {
    return client.waitFor(transaction::abort);
  }
}
