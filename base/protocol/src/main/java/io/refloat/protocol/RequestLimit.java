package io.refloat.protocol;

import io.grpc.MethodDescriptor;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.bulkload.StagedFilesGrpc;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.relay.RelayGrpc;
import io.refloat.protocol.security.AccessPolicy;
import io.refloat.protocol.security.AccessRole;

/**
 * The most that one request to a method may have, as a {@link RequestShape} counts.
 *
 * @param heapPerItem what the handler makes for each item, beyond what its parts take
 */
record RequestLimit(int bytes, int parts, int items, int heapPerItem) {
  /**
   * For what nodes send each other. To refuse that could stop a recovery for good, so only the
   * {@link RequestMemory} limits it.
   */
  static final RequestLimit NONE = new RequestLimit(Integer.MAX_VALUE, Integer.MAX_VALUE);

  /** Generous in items, since the handler holds a batch to the exact limit. */
  static final RequestLimit DATA =
      new RequestLimit(
          Limits.MAX_REQUEST_BYTES,
          Limits.MAX_REQUEST_PARTS,
          2 * Limits.MAX_BATCH_ITEMS,
          Limits.ITEM_OVERHEAD_BYTES);

  /** A small read or write, as it travels on a stream that calls share. */
  static final RequestLimit ENVELOPE =
      new RequestLimit(2 * LargeRequestAdmission.LARGE_BYTES, Integer.MAX_VALUE);

  /** A request that holds only a few names and numbers. */
  static final RequestLimit QUESTION = new RequestLimit(16 << 10, 1 << 10);

  /** Watches of many tables' maps, or all the receipts that a client keeps. */
  static final RequestLimit LONG_QUESTION = new RequestLimit(64 << 10, 4 << 10);

  /** A ping, or a chunk of a tunnel. */
  static final RequestLimit RELAYED =
      new RequestLimit(LargeRequestAdmission.LARGE_BYTES, Integer.MAX_VALUE);

  /** An operation is copied several times on its way into the log, so it must suit the heap. */
  static final RequestLimit OPERATION =
      new RequestLimit(
          (int) Math.min(DATA.bytes, Runtime.getRuntime().maxMemory() / 64),
          (int) Math.min(DATA.parts, Runtime.getRuntime().maxMemory() / 2_048));

  private RequestLimit(int bytes, int parts) {
    this(bytes, parts, Integer.MAX_VALUE, 0);
  }

  /** A client may have such a request held for many seconds. */
  boolean isOfQuestion() {
    return equals(QUESTION) || equals(LONG_QUESTION);
  }

  static RequestLimit of(MethodDescriptor<?, ?> method) {
    if (method.getFullMethodName().equals(AdminGrpc.getSubmitMethod().getFullMethodName())) {
      return OPERATION;
    }
    if (method.getFullMethodName().equals(AdminGrpc.getWatchMapsMethod().getFullMethodName())
        || method
            .getFullMethodName()
            .equals(AdminGrpc.getCheckReceiptsMethod().getFullMethodName())) {
      return LONG_QUESTION;
    }
    return switch (String.valueOf(method.getServiceName())) {
      case DataGrpc.SERVICE_NAME ->
          method.getType() == MethodDescriptor.MethodType.UNARY ? DATA : ENVELOPE;
      case RelayGrpc.SERVICE_NAME -> RELAYED;
      case StagedFilesGrpc.SERVICE_NAME -> DATA;
      default ->
          AccessPolicy.leastRoleFor(method.getFullMethodName()) == AccessRole.NODE
              ? NONE
              : QUESTION;
    };
  }
}
