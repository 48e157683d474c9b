package io.refloat.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import io.refloat.protocol.calls.Answered;
import io.refloat.protocol.calls.Asked;
import io.refloat.protocol.data.DataGrpc;
import java.util.Objects;
import java.util.Set;

/**
 * What both ends know about calls that share a stream. A gRPC call of its own costs headers,
 * trailers and a timer at each end, which is more than the work of a small read or write.
 */
final class CallStreams {
  /** By name, so that a client need not load their classes. */
  private static final Set<String> CEASELESS =
      Set.of(
          "refloat.files.group.CatalogPeer/AppendEntries",
          "refloat.files.group.CatalogPeer/Term",
          "refloat.files.Catalog/Heartbeat",
          "refloat.files.Copies/Follow",
          // These are rare in a healthy cluster, but most frequent where everything is late.
          "refloat.files.Lengths/Keep",
          "refloat.control.Membership/Witness");

  /** Small calls for which clients' requests wait. */
  private static final Set<String> AWAITED =
      Set.of("refloat.files.Copies/Confirm", "refloat.control.Hosting/Witness");

  private static final Set<String> READS_OF_ROWS =
      Set.of(DataGrpc.SERVICE_NAME + "/Read", DataGrpc.SERVICE_NAME + "/Scan");

  private static final String READS_OF_BLOCKS = "refloat.files.Copies/ReadMany";

  private CallStreams() {}

  /**
   * Only calls that one process makes to another several times a second gain: clients' reads and
   * writes, and the calls that never cease.
   */
  static boolean mayShare(MethodDescriptor<?, ?> method) {
    return isOfClients(method)
        || CEASELESS.contains(method.getFullMethodName())
        || AWAITED.contains(method.getFullMethodName())
        || READS_OF_BLOCKS.equals(method.getFullMethodName());
  }

  static boolean isOfClients(MethodDescriptor<?, ?> method) {
    return DataGrpc.SERVICE_NAME.equals(method.getServiceName());
  }

  static boolean readsRows(MethodDescriptor<?, ?> method) {
    return READS_OF_ROWS.contains(method.getFullMethodName());
  }

  /** Each method has its own, so that no write's answer stands behind a page of a scan. */
  static MethodDescriptor<Asked, Answered> twinOf(MethodDescriptor<?, ?> method) {
    return MethodDescriptor.newBuilder(
            ProtoUtils.marshaller(Asked.getDefaultInstance()),
            ProtoUtils.marshaller(Answered.getDefaultInstance()))
        .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
        .setFullMethodName(method.getFullMethodName() + "Stream")
        .build();
  }

  static ByteString encode(Object message) {
    return ((MessageLite) message).toByteString();
  }

  /** Throws the status that a gRPC call of its own would have ended with. */
  static <T> T decode(MethodDescriptor.Marshaller<T> marshaller, ByteString bytes) {
    var kind = (MethodDescriptor.PrototypeMarshaller<T>) marshaller;
    var prototype = (MessageLite) Objects.requireNonNull(kind.getMessagePrototype());
    try {
      return kind.getMessageClass().cast(prototype.getParserForType().parseFrom(bytes));
    } catch (InvalidProtocolBufferException e) {
      throw Status.INTERNAL.withDescription("a message cannot be parsed").asRuntimeException();
    }
  }
}
