package io.cedarleaf.tx.harness.paths;

/** One kind of request, which several threads repeat. A wrong answer is an exception. */
interface Operation {
  /** Calls with the same clientIndex never overlap. */
  void execute(int clientIndex) throws Exception;

  /** Compares the stored records with the acknowledged writes. */
  default void verifyRecords() {}
}
