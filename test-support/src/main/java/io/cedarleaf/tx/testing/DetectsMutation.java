package io.cedarleaf.tx.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Repeatable;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares that a test fails when a safety rule is removed. {@code tools/mutations/run} reads it
 * from the source, so both values must be string literals. See docs/testing.md.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.SOURCE)
@Repeatable(DetectsMutation.Container.class)
public @interface DetectsMutation {
  /** The name in the marker comments that remove the rule from the main sources. */
  String name();

  /** The rule, in one sentence. */
  String rule();

  /** Holds the annotations of a test that detects several mutations. */
  @Target(ElementType.METHOD)
  @Retention(RetentionPolicy.SOURCE)
  @interface Container {
    DetectsMutation[] value();
  }
}
