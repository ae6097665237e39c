package io.cedarleaf.tx.storage.os;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Links functions of the C library. */
public final class CLibrary {
  /** Whether Linux's own functions exist, with a size_t and an off_t of 64 bits. */
  public static final boolean IS_LINUX_64 =
      "Linux".equals(System.getProperty("os.name")) && ValueLayout.ADDRESS.byteSize() == Long.BYTES;

  private CLibrary() {}

  @SuppressWarnings("restricted") // The launcher enables native access, which RocksDB needs too.
  public static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
