package io.cedarleaf.tx.transaction.state;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.CounterBounds;
import io.cedarleaf.tx.api.ItemRange;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.ValueEnvelope;
import io.cedarleaf.tx.api.Versions;
import io.cedarleaf.tx.api.proto.CommitRequest;
import io.cedarleaf.tx.api.proto.EntryPosition;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.ReadRequest;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Step;
import io.cedarleaf.tx.api.proto.Version;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.raft.memory.BufferPool;
import io.cedarleaf.tx.storage.key.EncodedKey;
import io.cedarleaf.tx.storage.key.KeyRange;
import io.cedarleaf.tx.storage.shard.ValueSlice;
import io.cedarleaf.tx.testing.RecordedFormats;
import io.cedarleaf.tx.transaction.proto.Command;
import io.cedarleaf.tx.transaction.rpc.EncodedCommit;
import io.cedarleaf.tx.transaction.runtime.EncodedRead;
import io.cedarleaf.tx.transaction.runtime.Protos;
import io.cedarleaf.tx.transaction.runtime.StepDigester;
import io.cedarleaf.tx.transaction.sbe.EffectType;
import io.cedarleaf.tx.transaction.sbe.ReadCallEncoder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The layouts of entries and messages that no schema describes. */
class RecordedCommandTest {
  private static final Key KEY = Steps.key("partition", "item");
  private static final EncodedKey ENCODED_KEY = EncodedKey.encodeKey(KEY);
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");
  private static final EntryPosition POSITION = EntryPosition.newBuilder().setStepIndex(3).build();

  private final RecordedFormats formats = new RecordedFormats(1);

  @Test
  void writesTheRecordedEntry() throws IOException {
    var participants = new ParticipantList().reset(/* term= */ 3, /* sequence= */ 4);
    participants.addParticipant(/* shard= */ 5, /* logIndex= */ 600);
    var writer = new EntryWriter();
    writer.writeValidation(1L << 60, -2, 3, 4, 1L << 58, (1L << 58) + 1, createEffects());
    writer.writeResolution(1L << 60, -2, 3, 4, 600, (1L << 58) + 2, /* isFinal= */ true);
    writer.writeCommit(
        1L << 59, -3, -4, (1L << 58) + 3, participants, new EffectWriter().takeEffects());
    writer.writeWatermark(/* shard= */ 5, /* logIndex= */ 600);
    writer.writeFold(ENCODED_KEY, /* timestamp= */ 7, /* total= */ -8);
    writer.writeCommand(Command.newBuilder().setAdvanceHorizon(9).build());

    formats.verifyOutput("shard-entry.txt", formatBuffer("entry", writer.takeEntry()));
  }

  @Test
  void writesTheRecordedCalls() throws IOException {
    Version version = Version.newBuilder().setTimestamp(11).build();
    List<Step> steps =
        List.of(
            Steps.put(KEY, VALUE, version),
            Steps.put(
                KEY,
                VALUE,
                Version.newBuilder().setAbsentSince(12).build(),
                Duration.ofSeconds(13)),
            Steps.delete(KEY, Versions.ANY),
            Steps.add(KEY, -14),
            Steps.add(KEY, 15, CounterBounds.atMost(16)),
            Steps.append(KEY, VALUE),
            Steps.trimThrough(KEY, POSITION),
            Steps.trimToNewest(KEY, 17),
            Steps.check(KEY, version),
            Steps.checkRange("partition", "prefix", 18),
            Steps.deleteRange(createRange()),
            Steps.staged(new StepDigester().computeDigest(Steps.add(KEY, 19))));
    Request commit =
        Request.newBuilder().setCommit(CommitRequest.newBuilder().addAllSteps(steps)).build();
    DirectBuffer encodedSteps =
        EncodedCommit.encode(new RequestView().wrap(commit).getCommit(), new BufferPool(false))
            .getSteps();
    List<String> lines = new ArrayList<>(formatBuffer("steps", encodedSteps));
    for (Step step : steps) {
      lines.addAll(
          RecordedFormats.formatBytes(
              "digest", new StepDigester().computeDigest(step).toByteArray()));
    }

    lines.add(
        "fingerprint "
            + new StepDigester().computeFingerprint(new RequestView().wrap(commit).getCommit()));

    var read =
        ReadRequest.newBuilder().addKeys(KEY).setSnapshot(20).setEntryLimit(21).setAfter(POSITION);
    EncodedRead encodedRead =
        EncodedRead.encodeRead(
            new RequestView().wrap(Request.newBuilder().setRead(read).build()).getRead());
    var call = new UnsafeBuffer(new byte[encodedRead.getCallLength()]);
    encodedRead.encodeCall(new ReadCallEncoder().wrap(call, 0));
    lines.addAll(formatBuffer("read", call));
    // Only the magic number of zstd is included, since its output depends on the library's version.
    ByteString envelope =
        ValueEnvelope.compressValue(ByteString.copyFromUtf8("a compressible value. ".repeat(15)));
    lines.addAll(
        RecordedFormats.formatBytes(
            "envelope",
            envelope.substring(0, ValueEnvelope.HEADER_BYTES + Integer.BYTES).toByteArray()));
    formats.verifyOutput("calls.txt", lines);
  }

  private static EffectList createEffects() {
    var writer = new EffectWriter();
    writer.writeExpiry(ENCODED_KEY, Duration.ofSeconds(1));
    writer.writeValue(ENCODED_KEY, RecordKind.ABSENT, 0, ValueSlice.copyOf(VALUE));
    writer.writeValue(
        ENCODED_KEY,
        RecordKind.VALUE,
        2,
        ValueSlice.copyOf(ByteString.copyFromUtf8("v".repeat(300))));
    writer.writeExpiryRemoval(ENCODED_KEY, 3);
    writer.writeTombstone(ENCODED_KEY, RecordKind.COUNTER);
    writer.writeTrim(ENCODED_KEY, POSITION);
    writer.writeLogEntry(ENCODED_KEY, 4, ValueSlice.copyOf(VALUE));
    writer.writeDelta(ENCODED_KEY, -5);
    writer.writeDelta(ENCODED_KEY, 6, CounterBounds.atLeast(0));
    writer.writeKey(EffectType.CHECK, ENCODED_KEY);
    writer.writeRange(EffectType.CHECK_RANGE, KeyRange.of(createRange()));
    return writer.takeEffects();
  }

  private static ItemRange createRange() {
    return ItemRange.ofBounds("partition", "a", "b");
  }

  private static List<String> formatBuffer(String label, DirectBuffer buffer) {
    return RecordedFormats.formatBytes(label, Protos.copyBytes(buffer).toByteArray());
  }
}
