package io.cedarleaf.tx.server.membership;

import static com.google.common.base.Verify.verify;

import com.google.common.base.VerifyException;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.api.proto.ReplicaStatus;
import io.cedarleaf.tx.server.proto.MapChange;
import io.cedarleaf.tx.server.proto.MetadataEntry;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.transaction.runtime.GroupStateMachine;
import io.cedarleaf.tx.transaction.runtime.Protos;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The state machine of the metadata group: the cluster map, beside the timestamp oracle. */
public final class MetadataStateMachine implements GroupStateMachine {
  private static final int MAP_TABLE = 1;

  private final GroupStateMachine oracle;
  private final MapAgent agent;
  private final ReplicatedLog log;
  private final ShardStore store;

  /** Has version 0 until the first leader has proposed the map that the cluster was made with. */
  private ClusterMap map = ClusterMap.getDefaultInstance();

  private long checkpointVersion;
  private @Nullable MapController controller;

  public MetadataStateMachine(
      GroupStateMachine oracle, MapAgent agent, ReplicatedLog log, ShardStore store) {
    this.oracle = oracle;
    this.agent = agent;
    this.log = log;
    this.store = store;
  }

  @Override
  public void restore(Runnable callback) {
    store.loadStateRows(
        rows -> {
          map =
              rows.stream()
                  .filter(row -> row.table() == MAP_TABLE)
                  .map(row -> parseMessage(ClusterMap.parser(), row.value()))
                  .findFirst()
                  .orElse(ClusterMap.getDefaultInstance());
          checkpointVersion = map.getVersion();
          agent.learnMap(map);
          oracle.restore(callback);
        });
  }

  @Override
  public void applyEntry(
      long index, DirectBuffer buffer, int offset, int length, long logPosition) {
    MetadataEntry entry =
        parseMessage(MetadataEntry.parser(), Protos.copyBytes(buffer, offset, length));
    if (entry.hasOracleEntry()) {
      var oracleEntry = new UnsafeBuffer(entry.getOracleEntry().toByteArray());
      oracle.applyEntry(index, oracleEntry, 0, oracleEntry.capacity(), 0);
      return;
    }
    MapChange change = entry.getMapChange();
    verify(
        entry.hasMapChange()
            && (change.getBaseVersion() == 0
                ? change.getChanged().getVersion() > map.getVersion()
                : change.getBaseVersion() == map.getVersion()),
        "the entry at index=%s has baseVersion=%s, but the map has version=%s",
        index,
        change.getBaseVersion(),
        map.getVersion());
    map = MapChanges.applyChange(map, change);
    agent.learnMap(map);
    if (controller != null) {
      controller.reportApplied(change);
    }
  }

  @Override
  public void writeCheckpoint() {
    oracle.writeCheckpoint();
    if (map.getVersion() > checkpointVersion) {
      store.putStateRow(new ShardStore.StateRow(MAP_TABLE, ByteString.EMPTY, map.toByteString()));
      checkpointVersion = map.getVersion();
    }
  }

  @Override
  public void startLeading(long term) {
    oracle.startLeading(term);
    controller =
        new MapController(
            agent, log.getLastLoss().getTerm(), log::requestProposal, log::confirmLeadership);
    agent.setController(controller);
    controller.start();
  }

  @Override
  public void stopLeading() {
    oracle.stopLeading();
    controller = null;
    agent.setController(null);
  }

  @Override
  public @Nullable DirectBuffer takeProposal() {
    DirectBuffer oracleEntry = oracle.takeProposal();
    var entry = MetadataEntry.newBuilder();
    if (oracleEntry != null) {
      entry.setOracleEntry(Protos.copyBytes(oracleEntry));
    } else {
      MapChange change = controller == null ? null : controller.takeChange(map);
      if (change == null) {
        return null;
      }
      entry.setMapChange(change);
    }
    return new UnsafeBuffer(entry.build().toByteArray());
  }

  @Override
  public void fillStatus(ReplicaStatus.Builder status) {
    oracle.fillStatus(status);
  }

  private static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new VerifyException("the metadata group holds an unreadable entry or row", e);
    }
  }
}
