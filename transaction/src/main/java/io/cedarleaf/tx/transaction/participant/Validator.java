package io.cedarleaf.tx.transaction.participant;

import io.cedarleaf.tx.transaction.intent.ClaimTable;
import io.cedarleaf.tx.transaction.intent.KeyCache;
import io.cedarleaf.tx.transaction.intent.RangeExpander;
import io.cedarleaf.tx.transaction.intent.Settler;
import io.cedarleaf.tx.transaction.state.Leadership;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The parts of a leader that validations work on. */
public final class Validator {
  public final Leadership leadership;
  public final KeyCache keys;
  public final ClaimTable claims;
  public final Settler settler;
  public final RangeExpander expander;
  public final RerunQueue reruns;
  public final ValidationScratch scratch;

  final WriterQueues writers;

  /** The validations that have waited for another claim, and have not finished. */
  final Set<Validation> queuedValidations = new LinkedHashSet<>();

  /** A validation that ended within its call, so that nothing else refers to it. */
  private @Nullable Validation freeValidation;

  public Validator(Leadership leadership, ValidationScratch scratch) {
    this.scratch = scratch;
    this.leadership = leadership;
    this.keys = new KeyCache(leadership, scratch.keyStates);
    this.claims = new ClaimTable(leadership, keys);
    this.expander = new RangeExpander(leadership, keys);
    this.settler = new Settler(leadership, claims);
    this.reruns = new RerunQueue(leadership, keys, claims);
    this.writers = new WriterQueues(leadership);
  }

  public void tick() {
    reruns.tick();
    if (!queuedValidations.isEmpty()) {
      queuedValidations.forEach(Validation::checkQueueTimeout);
    }
  }

  /**
   * Starts to validate request, which need only be valid during this call. Returns null if listener
   * has been called already.
   */
  public @Nullable Validation validate(ValidationRequest request, Validation.Listener listener) {
    Validation validation = freeValidation == null ? new Validation(this) : freeValidation;
    freeValidation = null;
    if (validation.start(request, listener)) {
      freeValidation = validation.isSmall() ? validation : null;
      return null;
    }
    return validation;
  }
}
