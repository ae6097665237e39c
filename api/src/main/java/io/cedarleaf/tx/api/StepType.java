package io.cedarleaf.tx.api;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.cedarleaf.tx.api.proto.Operation;
import io.cedarleaf.tx.api.proto.RecordKind;
import io.cedarleaf.tx.api.proto.StepOrBuilder;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The properties of each operation. Code that depends on the operation reads them here, or switches
 * over this type without a default, so that the compiler finds what a new operation needs.
 */
public enum StepType {
  PUT(
      Access.EXCLUSIVE,
      RecordKind.VALUE,
      DiskEffect.GROWS,
      Field.ITEM,
      Field.VALUE,
      Field.EXPECTED_VERSION,
      Field.TTL),
  DELETE(
      Access.EXCLUSIVE, RecordKind.ABSENT, DiskEffect.DELETES, Field.ITEM, Field.EXPECTED_VERSION),
  ADD(
      Access.ADD,
      RecordKind.COUNTER,
      DiskEffect.GROWS_UNTIL_FOLD,
      Field.ITEM,
      Field.DELTA,
      Field.BOUNDS),
  APPEND(Access.APPEND, RecordKind.LOG, DiskEffect.GROWS, Field.ITEM, Field.VALUE),
  /** Writes nothing if it removes no entry. */
  TRIM(Access.EXCLUSIVE, RecordKind.LOG, DiskEffect.DELETES, Field.ITEM, Field.TRIM_LIMIT),
  /** Writes only the keys that exist. */
  DELETE_RANGE(Access.EXCLUSIVE, RecordKind.ABSENT, DiskEffect.DELETES, Field.RANGE),
  CHECK(Access.CHECK, null, DiskEffect.NONE, Field.ITEM, Field.EXPECTED_VERSION),
  CHECK_RANGE(Access.CHECK, null, DiskEffect.NONE, Field.RANGE, Field.SNAPSHOT),
  /** Replaced by the step that it refers to before it is evaluated. */
  STAGED(null, null, DiskEffect.NONE, Field.DIGEST);

  /** A parameter of a step. */
  public enum Field {
    /** Step.key, as the name of one record. */
    ITEM,
    /** Step.key, whose item is a prefix, with start and end. */
    RANGE,
    VALUE,
    DELTA,
    EXPECTED_VERSION,
    SNAPSHOT,
    DIGEST,
    TTL,
    /** minimum and maximum. */
    BOUNDS,
    /** through or keep_newest. */
    TRIM_LIMIT
  }

  /** What a committed step does to the size of the stored records. */
  public enum DiskEffect {
    NONE,
    GROWS,
    GROWS_UNTIL_FOLD,
    DELETES
  }

  private final @Nullable Access access;
  private final @Nullable RecordKind writtenKind;
  private final DiskEffect diskEffect;
  private final ImmutableSet<Field> fields;

  StepType(
      @Nullable Access access,
      @Nullable RecordKind writtenKind,
      DiskEffect diskEffect,
      Field... fields) {
    this.access = access;
    this.writtenKind = writtenKind;
    this.diskEffect = diskEffect;
    this.fields = Sets.immutableEnumSet(Arrays.asList(fields));
  }

  /** Returns null if operation is unset or from a newer schema. */
  public static @Nullable StepType findType(Operation operation) {
    return switch (operation) {
      case PUT -> PUT;
      case DELETE -> DELETE;
      case ADD -> ADD;
      case APPEND -> APPEND;
      case TRIM -> TRIM;
      case DELETE_RANGE -> DELETE_RANGE;
      case CHECK -> CHECK;
      case CHECK_RANGE -> CHECK_RANGE;
      case STAGED -> STAGED;
      case OPERATION_UNSPECIFIED, UNRECOGNIZED -> null;
    };
  }

  /** Throws {@link InvalidRequestException} if operation has no type. */
  public static StepType of(Operation operation) {
    StepType type = findType(operation);
    if (type == null) {
      throw createUnknownOperation(operation.name());
    }
    return type;
  }

  public static StepType of(StepOrBuilder step) {
    return of(step.getOperation());
  }

  public static InvalidRequestException createUnknownOperation(String operation) {
    return InvalidRequestException.createInvalid(
        "operation is %s; expected one of %s".formatted(operation, Arrays.toString(values())));
  }

  /** Returns the name that JSON, the command line and error messages use. */
  public String getLowerCaseName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public boolean hasField(Field field) {
    return fields.contains(field);
  }

  /** Returns whether the step names one record. */
  public boolean hasItem() {
    return hasField(Field.ITEM);
  }

  /** Returns whether the step names a range of records. */
  public boolean hasRange() {
    return hasField(Field.RANGE);
  }

  public Access getAccess() {
    return requireNonNull(access, "a reference to a staged step has no access");
  }

  public boolean isWrite() {
    return writtenKind != null;
  }

  /** Returns the kind that a write leaves. Unless it is ABSENT, the key must have no other. */
  public RecordKind getWrittenKind() {
    return requireNonNull(writtenKind, "the step is not a write");
  }

  public DiskEffect getDiskEffect() {
    return diskEffect;
  }

  public boolean isDeletion() {
    return diskEffect == DiskEffect.DELETES;
  }
}
