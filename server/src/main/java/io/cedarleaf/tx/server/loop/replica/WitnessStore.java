package io.cedarleaf.tx.server.loop.replica;

import com.google.common.hash.Hashing;
import io.cedarleaf.tx.raft.RaftMessage;
import io.cedarleaf.tx.raft.Witness;
import io.cedarleaf.tx.raft.proto.WitnessState;
import io.cedarleaf.tx.raft.proto.WitnessStates;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.loop.context.LoopComponent;
import io.cedarleaf.tx.server.loop.context.LoopContext;
import io.cedarleaf.tx.server.loop.context.LoopEvent;
import io.cedarleaf.tx.server.loop.messaging.FrameBatcher;
import io.cedarleaf.tx.storage.file.LogDirectory;
import io.cedarleaf.tx.storage.runtime.BackgroundTasks;
import io.cedarleaf.tx.storage.runtime.WorkerGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Answers the witness requests of one loop. Its states alternate between two files. */
public final class WitnessStore implements LoopComponent {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_REPLY_COUNT = 4_096;

  private final LoopContext context;
  private final FrameBatcher frameBatcher;
  private final LogDirectory directory;
  private final BackgroundTasks backgroundTasks;
  private final WorkerGroup writer;
  private final LogDirectory.@Nullable LogFile[] files = new LogDirectory.LogFile[2];
  private final WitnessStates.Builder states;

  /** The groups whose term is not durable yet. A confirmation of any other waits for no write. */
  private final Set<Integer> newTermGroups = new HashSet<>();

  private List<RaftMessage> replies = new ArrayList<>();
  private boolean isWriting;

  /** Blocks while it reads the files. */
  public WitnessStore(LoopContext context, FrameBatcher frameBatcher, LogDirectory directory)
      throws IOException {
    this.context = context;
    this.frameBatcher = frameBatcher;
    this.directory = directory;
    backgroundTasks = new BackgroundTasks(context);
    writer = new WorkerGroup(backgroundTasks, 1);
    WitnessStates first = readStates(0);
    WitnessStates second = readStates(1);
    states = (first.getSequence() > second.getSequence() ? first : second).toBuilder();
  }

  void handleRequest(RaftMessage message) {
    int group = message.getGroup();
    WitnessState state = states.getStatesByGroupOrDefault(group, WitnessState.getDefaultInstance());
    WitnessState next = Witness.applyRequest(state, message);
    states.putStatesByGroup(group, next);
    if (next.getTerm() != state.getTerm()) {
      newTermGroups.add(group);
    }
    var request = message.getControl().getWitnessRequest();
    if (request.hasUpdate()
        && !request.getUpdate().hasPosition()
        && !newTermGroups.contains(group)) {
      sendReply(Witness.createReply(next.toBuilder().clearPosition().build(), message, 0));
    } else if (replies.size() < MAX_REPLY_COUNT) {
      replies.add(Witness.createReply(next, message, 0));
      if (!isWriting) {
        isWriting = true;
        context.execute(this::startWrite);
      }
    }
  }

  @Override
  public void close() {
    backgroundTasks.close();
    try {
      for (LogDirectory.LogFile file : files) {
        if (file != null) {
          file.close();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void startWrite() {
    List<RaftMessage> writtenReplies = replies;
    replies = new ArrayList<>();
    WitnessStates written = states.setSequence(states.getSequence() + 1).build();
    context.countEvent(LoopEvent.WITNESS_SYNC);
    writer.submitTask(
        () -> {
          writeStates(written);
          context.execute(() -> finishWrite(written, writtenReplies));
        });
  }

  private void finishWrite(WitnessStates written, List<RaftMessage> writtenReplies) {
    newTermGroups.removeIf(
        group ->
            written.getStatesByGroupOrDefault(group, WitnessState.getDefaultInstance()).getTerm()
                == states.getStatesByGroupOrThrow(group).getTerm());
    writtenReplies.forEach(this::sendReply);
    isWriting = !replies.isEmpty();
    if (isWriting) {
      startWrite();
    }
  }

  private void sendReply(RaftMessage reply) {
    DirectBuffer bytes = reply.getBuffer();
    frameBatcher
        .reserveRecord(
            reply.getTargetId(),
            RecordKind.RAFT,
            reply.getGroup(),
            bytes.capacity(),
            FrameBatcher.Urgency.IMMEDIATE)
        .putBytes(0, bytes, 0, bytes.capacity());
    context.requestTurnEnd();
  }

  private void writeStates(WitnessStates written) throws IOException {
    int index = (int) (written.getSequence() % files.length);
    LogDirectory.LogFile file = files[index];
    if (file == null) {
      file = directory.openFile(formatName(index));
      files[index] = file;
      directory.sync();
    }
    byte[] bytes = written.toByteArray();
    file.write(
        0,
        ByteBuffer.allocate(HEADER_BYTES + bytes.length)
            .putInt(bytes.length)
            .putInt(Hashing.crc32c().hashBytes(bytes).asInt())
            .put(bytes)
            .flip());
    file.sync();
  }

  /** A torn or missing file is empty. */
  private WitnessStates readStates(int index) throws IOException {
    if (directory.hasFile(formatName(index))) {
      try (LogDirectory.LogFile file = directory.openFile(formatName(index))) {
        ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
        file.read(0, content);
        int length = content.capacity() < HEADER_BYTES ? -1 : content.getInt(0);
        if (length >= 0 && length <= content.capacity() - HEADER_BYTES) {
          byte[] bytes = Arrays.copyOfRange(content.array(), HEADER_BYTES, HEADER_BYTES + length);
          if (Hashing.crc32c().hashBytes(bytes).asInt() == content.getInt(Integer.BYTES)) {
            return WitnessStates.parseFrom(bytes);
          }
        }
      }
    }
    return WitnessStates.getDefaultInstance();
  }

  private static String formatName(int index) {
    return "witness-" + index;
  }
}
