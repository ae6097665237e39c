package io.cedarleaf.tx.transaction.participant;

import io.cedarleaf.tx.transaction.intent.ClaimTable;
import io.cedarleaf.tx.transaction.intent.KeyCache;
import io.cedarleaf.tx.transaction.intent.Settler;
import io.cedarleaf.tx.transaction.state.Leadership;

/** The parts of a leader that validations work on. */
public final class Validator {
  public final Leadership leadership;
  public final KeyCache keys;
  public final ClaimTable claims;
  public final Settler settler;
  public final RerunQueue reruns;

  public Validator(Leadership leadership) {
    this.leadership = leadership;
    this.keys = new KeyCache(leadership);
    this.claims = new ClaimTable(leadership, keys);
    this.settler = new Settler(leadership, claims);
    this.reruns = new RerunQueue(leadership, keys, claims);
  }
}
