package io.cedarleaf.tx.simulation;

import static com.google.common.base.Verify.verify;

import io.cedarleaf.tx.api.proto.VersionRange;
import io.cedarleaf.tx.server.frame.FrameLayout;
import io.cedarleaf.tx.server.frame.FrameReader;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopIdentity;
import io.cedarleaf.tx.server.loop.context.Release;
import io.cedarleaf.tx.server.membership.Upgrades;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.transaction.runtime.GroupStateMachine;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A successor of this release for one process, with a cluster version that only tests use. That
 * version changes four formats, each in a way that this release cannot read:
 *
 * <ul>
 *   <li>A transaction message has another record kind, and inverted bits.
 *   <li>A shard's entries end with a new command, which writes a new state row. See {@link
 *       TestShardFormat}.
 *   <li>Each loop has a new file, which that command requires.
 *   <li>node.meta has the next format version.
 * </ul>
 */
public final class TestRelease extends Release {
  public static final int VERSION = Upgrades.SUPPORTED_VERSIONS.getMaxVersion() + 1;

  /** Ends the name of each loop's new file, which is among the marks. */
  public static final String FILE_SUFFIX = ".test-version";

  private final int minVersion;
  private final Set<LoopIdentity> convertedLoops = ConcurrentHashMap.newKeySet();

  public TestRelease() {
    this(VERSION - 1);
  }

  /** With a minVersion of VERSION, this is a release that has dropped the previous formats. */
  TestRelease(int minVersion) {
    this.minVersion = minVersion;
  }

  @Override
  public String getName() {
    return NAME + "-test";
  }

  @Override
  public VersionRange getSupportedVersions() {
    return Upgrades.createRange(minVersion, VERSION);
  }

  @Override
  public int getMetadataFormat(int preparedVersion) {
    return super.getMetadataFormat(preparedVersion) + (preparedVersion >= VERSION ? 1 : 0);
  }

  @Override
  public void convertFiles(int version, LoopIdentity loop, LogDirectory markDirectory)
      throws IOException {
    if (version >= VERSION) {
      markDirectory.openFile("loop-" + loop.loopIndex() + FILE_SUFFIX).close();
      markDirectory.sync();
      convertedLoops.add(loop);
    }
  }

  @Override
  public void encodeFrame(ByteBuf frame, int activeVersion) {
    if (activeVersion >= VERSION) {
      convertRecords(frame, RecordKind.TRANSACTION, RecordKind.UNKNOWN);
    }
  }

  @Override
  public void decodeFrame(ByteBuf frame) {
    convertRecords(frame, RecordKind.UNKNOWN, RecordKind.TRANSACTION);
  }

  @Override
  public GroupStateMachine adaptShard(
      GroupStateMachine shard, LoopIdentity loop, ReplicatedLog log, ShardStore store) {
    Runnable fileCheck =
        () -> verify(convertedLoops.contains(loop), "loop=%s has not converted its files", loop);
    return new TestShardFormat(shard, log, store, fileCheck).createStateMachine();
  }

  /** Converts a copy of a message's body between the two versions. */
  static DirectBuffer invertBody(DirectBuffer body) {
    byte[] bytes = new byte[body.capacity()];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) ~body.getByte(index);
    }
    return new UnsafeBuffer(bytes);
  }

  private static void convertRecords(ByteBuf frame, RecordKind oldKind, RecordKind newKind) {
    var reader = new FrameReader();
    for (reader.wrapFrame(frame); reader.readRecord(); ) {
      if (reader.getKind() == oldKind) {
        int offset = reader.getRecordOffset();
        frame.setByte(
            offset + FrameLayout.RECORD_KIND_OFFSET,
            newKind.getCode() | (reader.isRouted() ? FrameLayout.ROUTED_BIT : 0));
        frame.setBytes(
            offset
                + (reader.isRouted()
                    ? FrameLayout.ROUTED_HEADER_BYTES
                    : FrameLayout.RECORD_HEADER_BYTES),
            invertBody(reader.getBody()).byteArray());
      }
    }
  }
}
