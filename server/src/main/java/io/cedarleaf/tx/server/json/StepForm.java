package io.cedarleaf.tx.server.json;

import com.google.common.collect.ImmutableList;
import io.cedarleaf.tx.api.StepType;
import io.cedarleaf.tx.api.proto.Operation;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The JSON fields of each operation, apart from op. */
enum StepForm {
  PUT(
      Operation.PUT,
      "partition",
      "item",
      "value",
      "value_base64",
      "expected_version",
      "ttl_seconds"),
  DELETE(Operation.DELETE, "partition", "item", "expected_version"),
  ADD(Operation.ADD, "partition", "item", "delta", "minimum", "maximum"),
  APPEND(Operation.APPEND, "partition", "item", "value", "value_base64"),
  TRIM(Operation.TRIM, "partition", "item", "through", "keep_newest"),
  DELETE_RANGE(Operation.DELETE_RANGE, "partition", "prefix", "start", "end"),
  CHECK(Operation.CHECK, "partition", "item", "expected_version"),
  CHECK_RANGE(Operation.CHECK_RANGE, "partition", "prefix", "start", "end", "snapshot");

  private static final ImmutableList<StepForm> FORMS = ImmutableList.copyOf(values());

  final Operation operation;
  final String jsonName;
  final ImmutableList<String> fieldNames;

  StepForm(Operation operation, String... fieldNames) {
    this.operation = operation;
    this.jsonName = operation.name().toLowerCase(Locale.ROOT);
    this.fieldNames = ImmutableList.copyOf(fieldNames);
  }

  static @Nullable StepForm findForm(String jsonName) {
    for (StepForm form : FORMS) {
      if (form.jsonName.equals(jsonName)) {
        return form;
      }
    }
    return null;
  }

  static StepForm getForm(Operation operation) {
    return switch (StepType.of(operation)) {
      case PUT -> PUT;
      case DELETE -> DELETE;
      case ADD -> ADD;
      case APPEND -> APPEND;
      case TRIM -> TRIM;
      case DELETE_RANGE -> DELETE_RANGE;
      case CHECK -> CHECK;
      case CHECK_RANGE -> CHECK_RANGE;
      case STAGED -> throw new IllegalArgumentException("operation=STAGED has no op in JSON");
    };
  }
}
