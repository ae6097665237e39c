package io.cedarleaf.tx.transaction;

/** The parts of a leader that validations work on. */
final class Validator {
  final Leadership leadership;
  final KeyCache keys;
  final ClaimTable claims;
  final Settler settler;
  final RerunQueue reruns;

  Validator(Leadership leadership) {
    this.leadership = leadership;
    this.keys = new KeyCache(leadership);
    this.claims = new ClaimTable(leadership, keys);
    this.settler = new Settler(leadership, claims);
    this.reruns = new RerunQueue(leadership, keys, claims);
  }
}
