package io.cedarleaf.tx.simulation;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.reflect.AbstractInvocationHandler;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.shard.ShardStore;
import io.cedarleaf.tx.transaction.runtime.GroupStateMachine;
import io.cedarleaf.tx.transaction.runtime.ReplicatedLog;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.HexFormat;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The entries and rows of a shard in {@link TestRelease#VERSION}. A proxy passes every other method
 * of the state machine on, including those with a default implementation.
 */
final class TestShardFormat extends AbstractInvocationHandler {
  /** Holds the index of the last applied entry with data. */
  static final int STATE_TABLE = 127;

  /** A PROTOBUF command of 7 bytes, which sets only field 1000 of a Command. */
  private static final DirectBuffer NEW_COMMAND =
      new UnsafeBuffer(HexFormat.of().parseHex("06" + "07000000" + "c23e04" + "74657374"));

  private final GroupStateMachine shard;
  private final ReplicatedLog log;
  private final ShardStore store;
  private final Runnable fileCheck;
  private long unwrittenIndex;
  private int leadingVersion;

  TestShardFormat(
      GroupStateMachine shard, ReplicatedLog log, ShardStore store, Runnable fileCheck) {
    this.shard = shard;
    this.log = log;
    this.store = store;
    this.fileCheck = fileCheck;
  }

  GroupStateMachine createStateMachine() {
    return Reflection.newProxy(GroupStateMachine.class, this);
  }

  @Override
  protected @Nullable Object handleInvocation(
      Object proxy, Method method, @Nullable Object[] arguments) throws Throwable {
    switch (method.getName()) {
      case "takeProposal" -> {
        return takeProposal();
      }
      case "verifyProposal" -> {
        DirectBuffer entry = (DirectBuffer) requireNonNull(arguments[0]);
        int length = entry.capacity() - (isCurrent() ? NEW_COMMAND.capacity() : 0);
        return shard.verifyProposal(new UnsafeBuffer(entry, 0, length));
      }
      case "applyEntry" ->
          arguments[3] =
              applyNewCommand(
                  (Long) requireNonNull(arguments[0]),
                  (DirectBuffer) requireNonNull(arguments[1]),
                  (Integer) requireNonNull(arguments[2]),
                  (Integer) requireNonNull(arguments[3]));
      case "writeCheckpoint" -> writeRow();
      case "restore" -> unwrittenIndex = 0;
      case "startLeading" -> leadingVersion = log.getGroupVersion();
      default -> {}
    }
    try {
      return method.invoke(shard, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private boolean isCurrent() {
    return log.getGroupVersion() >= TestRelease.VERSION;
  }

  private @Nullable DirectBuffer takeProposal() {
    verify(
        log.getGroupVersion() == leadingVersion,
        "groupVersion=%s has changed within a term that began at version=%s",
        log.getGroupVersion(),
        leadingVersion);
    DirectBuffer commands = shard.takeProposal();
    if (commands == null || !isCurrent()) {
      return commands;
    }
    var entry = new UnsafeBuffer(new byte[commands.capacity() + NEW_COMMAND.capacity()]);
    entry.putBytes(0, commands, 0, commands.capacity());
    entry.putBytes(commands.capacity(), NEW_COMMAND, 0, NEW_COMMAND.capacity());
    return entry;
  }

  /** Returns the length of the entry's other commands. */
  private int applyNewCommand(long index, DirectBuffer buffer, int offset, int length) {
    int remainingLength = length - NEW_COMMAND.capacity();
    boolean hasCommand =
        remainingLength > 0
            && new UnsafeBuffer(buffer, offset + remainingLength, NEW_COMMAND.capacity())
                    .compareTo(NEW_COMMAND)
                == 0;
    verify(
        hasCommand == isCurrent(),
        "the entry at index=%s does not have the format of groupVersion=%s",
        index,
        log.getGroupVersion());
    if (!hasCommand) {
      return length;
    }
    fileCheck.run();
    unwrittenIndex = index;
    return remainingLength;
  }

  private void writeRow() {
    if (unwrittenIndex > 0) {
      ByteString value = ByteString.copyFromUtf8(Long.toString(unwrittenIndex));
      store.putStateRow(new ShardStore.StateRow(STATE_TABLE, ByteString.EMPTY, value));
      unwrittenIndex = 0;
    }
  }
}
