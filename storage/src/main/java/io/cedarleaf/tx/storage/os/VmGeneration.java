package io.cedarleaf.tx.storage.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether this process is a copy from a snapshot of a running virtual machine. It maps the
 * VMClock device, whose counter the hypervisor changes when it loads a snapshot, and not at a pause
 * or a live migration. The offsets are those of Linux's vmclock-abi.h. Thread-safe.
 */
public final class VmGeneration {
  private static final Logger logger = LoggerFactory.getLogger(VmGeneration.class);
  private static final int MAGIC = 0x4B4C4356;
  private static final int FLAGS_OFFSET = 24;
  private static final long HAS_GENERATION_FLAG = 1 << 8;
  private static final int GENERATION_OFFSET = 104;
  private static final int SIZE_BYTES = GENERATION_OFFSET + Long.BYTES;
  private static final int O_RDONLY = 0;
  private static final int PROT_READ = 1;
  private static final int MAP_SHARED = 1;
  private static final long MAP_FAILED = -1;

  private final MemorySegment page;
  private final long startGeneration;

  /** Without a readable device that has the counter, the generation never changes. */
  public VmGeneration(Path device) {
    MemorySegment mapped =
        CLibrary.IS_LINUX_64 && Files.isReadable(device) ? mapDevice(device) : createEmptyPage();
    boolean hasGeneration =
        mapped.get(JAVA_INT, 0) == MAGIC
            && (mapped.get(JAVA_LONG, FLAGS_OFFSET) & HAS_GENERATION_FLAG) != 0;
    if (hasGeneration) {
      logger.info("This node halts if {} shows that a snapshot of it was resumed", device);
    } else if (Files.exists(device)) {
      logger.warn(
          "A resumed snapshot will not be recognized: {} is unreadable, or has no generation",
          device);
    }
    page = hasGeneration ? mapped : createEmptyPage();
    startGeneration = page.get(JAVA_LONG, GENERATION_OFFSET);
  }

  public boolean hasChanged() {
    VarHandle.acquireFence();
    return page.get(JAVA_LONG, GENERATION_OFFSET) != startGeneration;
  }

  private static MemorySegment createEmptyPage() {
    return MemorySegment.ofArray(new long[SIZE_BYTES / Long.BYTES]);
  }

  /** FileChannel cannot map a character device, whose size is 0. The mapping is never released. */
  @SuppressWarnings("restricted") // The launcher enables native access.
  private static MemorySegment mapDevice(Path device) {
    var open = CLibrary.linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    var close = CLibrary.linkFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
    var mmap =
        CLibrary.linkFunction(
            "mmap",
            FunctionDescriptor.of(
                ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) open.invokeExact(arena.allocateFrom(device.toString()), O_RDONLY);
      if (descriptor < 0) {
        return createEmptyPage();
      }
      var address =
          (MemorySegment)
              mmap.invokeExact(
                  MemorySegment.NULL, (long) SIZE_BYTES, PROT_READ, MAP_SHARED, descriptor, 0L);
      close.invokeExact(descriptor);
      return address.address() == MAP_FAILED ? createEmptyPage() : address.reinterpret(SIZE_BYTES);
    } catch (Throwable error) {
      throw new IllegalStateException("cannot map " + device, error);
    }
  }
}
