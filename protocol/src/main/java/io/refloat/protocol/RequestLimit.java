package io.refloat.protocol;

import io.grpc.MethodDescriptor;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.files.CatalogAdminGrpc;

/** The most that one request to a method may have, as the {@link RequestScreen} counts. */
record RequestLimit(int bytes, int parts) {
  /** For what nodes send each other: to refuse that could stop a recovery for good. */
  static final RequestLimit NONE = new RequestLimit(Integer.MAX_VALUE, Integer.MAX_VALUE);

  static final RequestLimit DATA =
      new RequestLimit(Limits.MAX_REQUEST_BYTES, Limits.MAX_REQUEST_PARTS);

  /** A request that holds only a few names and numbers. */
  static final RequestLimit QUESTION = new RequestLimit(16 << 10, 1 << 10);

  /** A ping, or a chunk of a tunnel. */
  static final RequestLimit RELAYED = new RequestLimit(Intake.LARGE_BYTES, Intake.LARGE_BYTES);

  /** An operation is copied several times on its way into the log, so it must suit the heap. */
  static final RequestLimit OPERATION =
      new RequestLimit(
          (int) Math.min(DATA.bytes, Runtime.getRuntime().maxMemory() / 64),
          (int) Math.min(DATA.parts, Runtime.getRuntime().maxMemory() / 2_048));

  static RequestLimit of(MethodDescriptor<?, ?> method) {
    if (method.getFullMethodName().equals(AdminGrpc.getSubmitMethod().getFullMethodName())) {
      return OPERATION;
    }
    String service = method.getServiceName();
    if (AdminGrpc.SERVICE_NAME.equals(service) || CatalogAdminGrpc.SERVICE_NAME.equals(service)) {
      return QUESTION;
    }
    return DataGrpc.SERVICE_NAME.equals(service) ? DATA : NONE;
  }
}
