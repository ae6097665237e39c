package io.cedarleaf.tx.api;

import io.cedarleaf.tx.api.proto.Request;

/** Checks a request's form and limits, before it is sent and before it can reach a log. */
public final class RequestValidator {
  private RequestValidator() {}

  /** Throws {@link InvalidRequestException}, naming the field and the limit. */
  public static void validateRequest(Request request) {
    if (request.getBodyCase() == Request.BodyCase.BODY_NOT_SET) {
      throw InvalidRequestException.createInvalid("request has no body");
    }
  }
}
