package io.cedarleaf.tx.simulation;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.Arrays;

/** Allocates frames whose bytes are garbage before they are written and after their release. */
final class PoisoningAllocator extends AbstractByteBufAllocator {
  static final PoisoningAllocator INSTANCE = new PoisoningAllocator();

  private static final byte POISON = (byte) 0xA5;

  private PoisoningAllocator() {}

  @Override
  public boolean isDirectBufferPooled() {
    return false;
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return newHeapBuffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity) {
      @Override
      protected byte[] allocateArray(int length) {
        byte[] array = new byte[length];
        Arrays.fill(array, POISON);
        return array;
      }

      @Override
      protected void freeArray(byte[] array) {
        Arrays.fill(array, POISON);
      }
    };
  }
}
