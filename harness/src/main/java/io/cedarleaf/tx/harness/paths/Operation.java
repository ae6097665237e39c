package io.cedarleaf.tx.harness.paths;

/** One kind of request, which several threads repeat. A wrong answer is an exception. */
interface Operation {
  /** Precedes each call of execute, and is not timed. Only for clients without a rate. */
  default void prepareRequest(int clientIndex) throws Exception {}

  /** Calls with the same clientIndex never overlap. */
  void execute(int clientIndex) throws Exception;

  /** Compares the stored records with the acknowledged writes. */
  default void verifyRecords() {}
}
