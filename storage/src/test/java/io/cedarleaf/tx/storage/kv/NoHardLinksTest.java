package io.cedarleaf.tx.storage.kv;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.cedarleaf.tx.storage.kv.KeyValueStore.View;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** On the test's own thread, link fails with EPERM, as on a file system without hard links. */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NoHardLinksTest {
  private static final int PR_SET_SECCOMP = 22;
  private static final int PR_SET_NO_NEW_PRIVS = 38;
  private static final int SECCOMP_MODE_FILTER = 2;
  private static final int SYSCALL_LINK = 86;
  private static final int SYSCALL_LINKAT = 265;
  private static final int BPF_LOAD_WORD = 0x20;
  private static final int BPF_JUMP_IF_EQUAL = 0x15;
  private static final int BPF_RETURN = 0x06;
  private static final int RESULT_ALLOW = 0x7fff_0000;
  private static final int RESULT_EPERM = 0x0005_0001;

  @TempDir Path directory;

  @Test
  void drainsAndRepairs() throws Throwable {
    byte[] key = Longs.toByteArray(1);
    try (var resources = new RocksResources(16 << 20);
        var store = openStore(resources)) {
      refuseHardLinks();
      assertThatThrownBy(
              () -> Files.createLink(directory.resolve("link"), directory.resolve("CURRENT")))
          .hasMessageContaining("Operation not permitted");

      store.write(new WriteBatch().addPut(Table.DATA, key, ByteString.EMPTY));
      store.flush();
      store.repairFiles();

      try (View view = store.openPrefixView()) {
        assertThat(view.getValue(Table.DATA, key)).isEmpty();
      }
    }
  }

  private KeyValueStore openStore(RocksResources resources) throws IOException {
    var base = new RepairableStore(directory, resources, List.of(0));
    return new BufferedStore(base, Runnable::run, () -> {});
  }

  @SuppressWarnings("restricted")
  private static void refuseHardLinks() throws Throwable {
    Linker linker = Linker.nativeLinker();
    MethodHandle prctl =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("prctl"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    long[] instructions = {
      encodeInstruction(BPF_LOAD_WORD, 0, 0),
      encodeInstruction(BPF_JUMP_IF_EQUAL, 2, SYSCALL_LINK),
      encodeInstruction(BPF_JUMP_IF_EQUAL, 1, SYSCALL_LINKAT),
      encodeInstruction(BPF_RETURN, 0, RESULT_ALLOW),
      encodeInstruction(BPF_RETURN, 0, RESULT_EPERM)
    };
    try (Arena arena = Arena.ofConfined()) {
      long address = arena.allocateFrom(JAVA_LONG, instructions).address();
      MemorySegment program = arena.allocateFrom(JAVA_LONG, instructions.length, address);
      assertThat(prctl.invoke(PR_SET_NO_NEW_PRIVS, 1, MemorySegment.NULL, 0, 0)).isEqualTo(0);
      assertThat(prctl.invoke(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program, 0, 0)).isEqualTo(0);
    }
  }

  /** Returns a little-endian struct sock_filter. */
  private static long encodeInstruction(int code, int jumpIfTrue, long operand) {
    return code | (jumpIfTrue << Short.SIZE) | (operand << Integer.SIZE);
  }
}
