package io.cedarleaf.tx.api;

import io.cedarleaf.tx.api.proto.Refusal;
import io.cedarleaf.tx.api.proto.RefusalCode;

/** A request that is malformed or exceeds a limit. Sending it again cannot succeed. */
public final class InvalidRequestException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final RefusalCode code;

  public InvalidRequestException(RefusalCode code, String message) {
    super(message);
    this.code = code;
  }

  public static InvalidRequestException createInvalid(String message) {
    return new InvalidRequestException(RefusalCode.INVALID_ARGUMENT, message);
  }

  /** Returns this error with its field placed inside the element listName[index]. */
  public InvalidRequestException prependPath(String listName, int index) {
    return new InvalidRequestException(code, listName + "[" + index + "]." + getMessage());
  }

  public RefusalCode getCode() {
    return code;
  }

  public Refusal toRefusal() {
    return Refusal.newBuilder().setCode(code).setMessage(getMessage()).build();
  }
}
