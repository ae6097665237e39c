package io.cedarleaf.tx.server;

import com.google.common.base.Throwables;
import io.cedarleaf.tx.api.Sharding;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.MembershipCommand;
import io.cedarleaf.tx.server.cluster.DataDirectory;
import io.cedarleaf.tx.server.cluster.NodeConfig;
import io.cedarleaf.tx.server.loop.LoopIdentity;
import io.cedarleaf.tx.server.loop.LoopOptions;
import io.cedarleaf.tx.server.loop.NodeLoop;
import io.cedarleaf.tx.server.membership.CommandOutcome;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import io.cedarleaf.tx.server.transport.PeerSecurity;
import io.cedarleaf.tx.storage.blob.CorruptBlobException;
import io.cedarleaf.tx.storage.kv.RocksResources;
import io.cedarleaf.tx.storage.wal.CorruptLogException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All event loops of a node. */
final class LoopGroup implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(LoopGroup.class);
  private static final Pattern DAMAGED_BLOCK_MESSAGE =
      Pattern.compile("checksum mismatch|CRC mismatch");

  private final NodeMetadata metadata;
  private final MapStore maps;
  private final DataDirectory directory;
  private final Consumer<Throwable> fatalErrorHandler;
  private final PeerSecurity security;
  private final RocksResources resources;
  private final LoopOptions options;
  private final long incarnation = new SecureRandom().nextLong();
  private final List<LoopThread> threads = new CopyOnWriteArrayList<>();

  LoopGroup(
      NodeMetadata metadata,
      MapStore maps,
      DataDirectory directory,
      NodeConfig config,
      PeerSecurity security,
      Consumer<Throwable> fatalErrorHandler) {
    this.metadata = metadata;
    this.maps = maps;
    this.directory = directory;
    this.security = security;
    this.fatalErrorHandler = fatalErrorHandler;
    resources = new RocksResources(config.storeMemoryBytes());
    options = LoopOptions.DEFAULT.withMaxFrameRate(config.maxFrameRate() / metadata.getLoopCount());
  }

  /** Recovers all loops in parallel. A loop with a corrupt store starts empty. */
  void start() throws IOException {
    for (int loopIndex = 0; loopIndex < metadata.getLoopCount(); loopIndex++) {
      if (directory.isLoopDamaged(loopIndex)) {
        quarantineLoop(loopIndex, "loop " + loopIndex + " read a damaged block in its last run");
      }
      threads.add(createThread(loopIndex));
    }
    List<CompletableFuture<Void>> starts = new ArrayList<>();
    for (int loopIndex = 0; loopIndex < threads.size(); loopIndex++) {
      starts.add(startThread(loopIndex));
    }
    for (int loopIndex = 0; loopIndex < threads.size(); loopIndex++) {
      try {
        starts.get(loopIndex).join();
      } catch (CompletionException e) {
        rebuildLoop(loopIndex, e);
      }
    }
    maps.addListener(map -> threads.forEach(t -> t.runOnLoop(loop -> loop.updateMap(map))));
  }

  int getNodeId() {
    return metadata.getNodeId();
  }

  /** Calls callback exactly once, on a loop's thread. */
  void changeMembership(MembershipCommand command, Consumer<CommandOutcome> callback) {
    threads
        .get(Sharding.getMetadataGroup(metadata.getClusterMap()) % threads.size())
        .runOnLoop(loop -> loop.changeMembership(command, callback));
  }

  List<LoopThread> getThreads() {
    return threads;
  }

  /** Runs query on every loop, and returns the results in loop order. */
  <T> CompletableFuture<List<T>> queryLoops(Function<NodeLoop, T> query) {
    List<CompletableFuture<T>> results = threads.stream().map(t -> t.queryLoop(query)).toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
  }

  CompletableFuture<Void> handOverLeadership() {
    var handovers = new CompletableFuture<?>[threads.size()];
    for (int loopIndex = 0; loopIndex < handovers.length; loopIndex++) {
      var handover = new CompletableFuture<Void>();
      threads.get(loopIndex).runOnLoop(l -> l.handOverLeadership(() -> handover.complete(null)));
      handovers[loopIndex] = handover;
    }
    return CompletableFuture.allOf(handovers);
  }

  @Override
  public void close() throws IOException {
    for (LoopThread thread : threads) {
      thread.close();
    }
    resources.close();
  }

  private void rebuildLoop(int loopIndex, CompletionException failure) throws IOException {
    String problem = "cannot recover loop %d: %s".formatted(loopIndex, failure.getCause());
    if (Throwables.getCausalChain(failure).stream().noneMatch(LoopGroup::isCorruption)) {
      logger.error(problem, failure.getCause());
      throw new IOException(problem, failure);
    }
    if (!hasOtherReplicas()) {
      throw new IOException(
          problem + "; the cluster has no other replica to rebuild from", failure);
    }
    threads.get(loopIndex).close();
    quarantineLoop(loopIndex, problem);
    threads.set(loopIndex, createThread(loopIndex));
    startThread(loopIndex).join();
  }

  private void quarantineLoop(int loopIndex, String problem) throws IOException {
    Path quarantine = directory.quarantineLoopDirectory(loopIndex);
    logger.error("{}. Moved its files to {}; rebuilding it from the peers", problem, quarantine);
  }

  /** A damaged block would halt every later run too, so the next start must rebuild the loop. */
  private void reportFatalError(int loopIndex, Throwable error) {
    try {
      if (hasOtherReplicas()
          && Throwables.getCausalChain(error).stream().anyMatch(LoopGroup::isDamagedBlock)) {
        directory.markLoopDamaged(loopIndex, error.toString());
        logger.error(
            "Loop {} has a damaged block; the next start rebuilds it from the peers", loopIndex);
      }
    } catch (IOException e) {
      error.addSuppressed(e);
    } finally {
      fatalErrorHandler.accept(error);
    }
  }

  private boolean hasOtherReplicas() {
    ClusterMap map = maps.getMap();
    return map.getMetadata().getNodeIdsCount() > 1
        && map.getShardsList().stream().allMatch(shard -> shard.getNodeIdsCount() > 1);
  }

  private LoopThread createThread(int loopIndex) {
    var identity =
        new LoopIdentity(metadata.getNodeId(), loopIndex, metadata.getLoopCount(), incarnation);
    return new LoopThread(
        identity,
        options,
        maps,
        threads::get,
        security,
        error -> reportFatalError(loopIndex, error));
  }

  private CompletableFuture<Void> startThread(int loopIndex) throws IOException {
    return threads.get(loopIndex).start(directory.createLoopDirectory(loopIndex), resources);
  }

  /**
   * RocksDB also reports malformed input as corruption. A bug of that kind would hit all replicas
   * at once, and must not make them all discard their data.
   */
  private static boolean isDamagedBlock(Throwable error) {
    return error instanceof CorruptBlobException
        || (error instanceof RocksDBException
            && isCorruption(error)
            && DAMAGED_BLOCK_MESSAGE.matcher(String.valueOf(error.getMessage())).find());
  }

  private static boolean isCorruption(Throwable error) {
    return error instanceof CorruptLogException
        || (error instanceof RocksDBException rocks
            && rocks.getStatus() != null
            && rocks.getStatus().getCode() == Status.Code.Corruption);
  }
}
