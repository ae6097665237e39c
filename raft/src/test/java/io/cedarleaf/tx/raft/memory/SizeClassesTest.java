package io.cedarleaf.tx.raft.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SizeClassesTest {
  @Test
  void selectsTheLowestClassThatFits() {
    assertThat(SizeClasses.getSizeClass(0)).isZero();
    int minLength = 1;
    for (int sizeClass = 0; minLength < 1 << 30; sizeClass++) {
      int capacityBytes = SizeClasses.getCapacityBytes(sizeClass);
      assertThat(SizeClasses.getSizeClass(minLength)).isEqualTo(sizeClass);
      assertThat(SizeClasses.getSizeClass(capacityBytes)).isEqualTo(sizeClass);
      assertThat(capacityBytes - minLength).isBetween(0, Math.max(15, capacityBytes / 5));
      minLength = capacityBytes + 1;
    }
  }
}
