package io.cedarleaf.tx.server.loop;

import io.cedarleaf.tx.transaction.TransactionOptions;

/** Settings of one event loop. */
public record LoopOptions(TransactionOptions transactions) {
  public static final LoopOptions DEFAULT = new LoopOptions(TransactionOptions.DEFAULT);

  public LoopOptions withTransactions(TransactionOptions replacement) {
    return new LoopOptions(replacement);
  }
}
