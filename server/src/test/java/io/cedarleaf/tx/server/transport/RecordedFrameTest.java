package io.cedarleaf.tx.server.transport;

import io.cedarleaf.tx.api.proto.ClusterMap;
import io.cedarleaf.tx.server.bootstrap.DataDirectory;
import io.cedarleaf.tx.server.frame.ChunkHeader;
import io.cedarleaf.tx.server.frame.FrameWriter;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.disk.ReplicaMarks;
import io.cedarleaf.tx.server.membership.Upgrades;
import io.cedarleaf.tx.server.proto.Hello;
import io.cedarleaf.tx.server.proto.NodeMetadata;
import io.cedarleaf.tx.testing.RecordedFormats;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The bytes that carry the cluster versions, which every later release must read. */
class RecordedFrameTest {
  private final RecordedFormats formats = new RecordedFormats(1);

  @Test
  void writesTheRecordedHandshakeAndFrame() throws IOException {
    Hello hello =
        Hello.newBuilder()
            .setWireVersion(MessageChannel.WIRE_VERSION)
            .setClusterId("cluster")
            .build();
    var writer = new FrameWriter(UnpooledByteBufAllocator.DEFAULT);
    writer.reserveRecord(RecordKind.RAFT, /* target= */ 1, Integer.BYTES).putInt(0, 2);
    writer
        .reserveRoutedRecord(
            RecordKind.TRANSACTION,
            /* target= */ 3,
            Integer.BYTES,
            /* originId= */ 4,
            /* destinationId= */ 5,
            /* flags= */ 1)
        .putInt(0, 6);
    new ChunkHeader(
            /* loopIndex= */ 9,
            /* position= */ 10,
            /* offset= */ 11,
            /* frameBytes= */ 12,
            /* sentNanos= */ 13)
        .writeHeader(
            writer.reserveRecord(RecordKind.CHUNK, /* target= */ 1, ChunkHeader.SIZE_BYTES));
    writer.markToEachProcess();
    ByteBuf frame =
        new FrameChecksums()
            .addChecksums(writer.finishFrame(/* sourceNodeId= */ 7, /* intervalMicros= */ 8));

    List<String> lines =
        new ArrayList<>(
            RecordedFormats.formatBytes("hello", HandshakeChecksums.encodeHello(hello)));
    lines.addAll(RecordedFormats.formatBytes("frame", ByteBufUtil.getBytes(frame)));
    frame.release();
    formats.verifyOutput("frames.txt", lines);
  }

  @Test
  void writesTheRecordedMetadata(@TempDir Path path) throws IOException {
    ClusterMap map = ClusterMap.newBuilder().setClusterId("cluster").setVersion(3).build();
    try (var directory = new DataDirectory(path)) {
      directory.writeMetadata(
          NodeMetadata.newBuilder().setNodeId(1).setLoopCount(2).setClusterMap(map).build());
    }

    List<String> lines = new ArrayList<>();
    try (Stream<Path> files = Files.list(path)) {
      for (Path file : files.sorted().toList()) {
        lines.addAll(
            RecordedFormats.formatBytes(file.getFileName().toString(), Files.readAllBytes(file)));
      }
    }
    for (ReplicaMarks.Kind kind : ReplicaMarks.Kind.values()) {
      if (kind.getMinVersion() == Upgrades.FIRST_VERSION) {
        lines.add("mark " + kind);
      }
    }
    formats.verifyOutput("data-directory.txt", lines);
  }
}
