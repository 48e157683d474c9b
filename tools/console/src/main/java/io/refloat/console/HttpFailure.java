package io.refloat.console;

import io.grpc.Status;
import io.netty.handler.codec.http.HttpResponseStatus;

/** Why a request gets no answer, in words for the operator. */
final class HttpFailure extends RuntimeException {
  final transient HttpResponseStatus status;

  HttpFailure(HttpResponseStatus status, String message) {
    super(message, null, false, false);
    this.status = status;
  }

  static HttpFailure ofCall(Throwable failure) {
    Status status = Status.fromThrowable(failure);
    String why = status.getDescription() == null ? status.toString() : status.getDescription();
    return switch (status.getCode()) {
      case NOT_FOUND -> new HttpFailure(HttpResponseStatus.NOT_FOUND, why);
      case INVALID_ARGUMENT -> new HttpFailure(HttpResponseStatus.BAD_REQUEST, why);
      case DEADLINE_EXCEEDED -> unavailable("the coordinator that was last active does not answer");
      default -> unavailable("the coordinator that was last active cannot answer (" + why + ")");
    };
  }

  static HttpFailure unavailable(String message) {
    return new HttpFailure(HttpResponseStatus.SERVICE_UNAVAILABLE, message);
  }
}
