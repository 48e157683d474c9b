package io.refloat.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.Status;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.data.DataGrpc;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Looks at a client's request before it is parsed. Two bytes on the wire can be fifty as an object,
 * so a handler's own limits would come after the heap had gone.
 *
 * <p>A refusal is thrown only when the request is asked for. From a parser, gRPC would take it for
 * a bug.
 */
final class RequestScreen<Q> implements Marshaller<Supplier<Q>> {
  private static final int UNLIMITED = Integer.MAX_VALUE;
  private static final int LEAST_BYTES_OF_A_PART = 2;

  /** So few bytes cannot hold too many parts. */
  private static final int HARMLESS_BYTES = Limits.MAX_REQUEST_PARTS * LEAST_BYTES_OF_A_PART;

  private final Marshaller<Q> parser;
  private final int mostBytes;

  private RequestScreen(Marshaller<Q> parser, int mostBytes) {
    this.parser = parser;
    this.mostBytes = mostBytes;
  }

  /** What nodes send each other is not limited: to refuse it could stop a recovery for good. */
  static <Q, R> MethodDescriptor<Supplier<Q>, R> guard(MethodDescriptor<Q, R> method) {
    String service = method.getServiceName();
    boolean ofClients =
        DataGrpc.SERVICE_NAME.equals(service) || AdminGrpc.SERVICE_NAME.equals(service);
    return guard(method, ofClients ? Limits.MAX_REQUEST_BYTES : UNLIMITED);
  }

  /** For a stream whose messages hold requests as plain bytes, in which nothing can be counted. */
  static <Q, R> MethodDescriptor<Supplier<Q>, R> guardEnvelopes(MethodDescriptor<Q, R> stream) {
    return guard(stream, HARMLESS_BYTES);
  }

  private static <Q, R> MethodDescriptor<Supplier<Q>, R> guard(
      MethodDescriptor<Q, R> method, int mostBytes) {
    var screen = new RequestScreen<>(method.getRequestMarshaller(), mostBytes);
    return method.toBuilder(screen, method.getResponseMarshaller()).build();
  }

  @Override
  public InputStream stream(Supplier<Q> request) {
    return parser.stream(request.get());
  }

  @Override
  public Supplier<Q> parse(InputStream wire) {
    try {
      boolean passes =
          mostBytes == UNLIMITED
              || (wire instanceof KnownLength && wire.available() <= HARMLESS_BYTES);
      Q request = parser.parse(passes ? wire : new ByteArrayInputStream(screened(wire)));
      return () -> request;
    } catch (IOException e) {
      return () -> {
        throw Status.INVALID_ARGUMENT.withDescription(e.getMessage()).asRuntimeException();
      };
    }
  }

  private byte[] screened(InputStream wire) throws IOException {
    // Of a compressed request, the length is known only by reading it.
    boolean tooLong = wire.available() > mostBytes;
    byte[] bytes = wire.readNBytes(tooLong ? 0 : mostBytes);
    if (wire.read() >= 0) {
      throw new IOException("a request has at most " + mostBytes + " bytes");
    }
    var kind =
        (Message) Objects.requireNonNull(((PrototypeMarshaller<Q>) parser).getMessagePrototype());
    int parts = partsOf(CodedInputStream.newInstance(bytes), kind.getDescriptorForType());
    if (parts > Limits.MAX_REQUEST_PARTS) {
      throw new IOException(
          "a request has at most " + Limits.MAX_REQUEST_PARTS + " parts, not " + parts);
    }
    return bytes;
  }

  /** Counts what would become an object: all but the numbers that a message has a field for. */
  private static int partsOf(CodedInputStream wire, Descriptor kind) throws IOException {
    int parts = 0;
    for (int tag = wire.readTag(); tag != 0; tag = wire.readTag()) {
      FieldDescriptor field = kind.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int form = WireFormat.getTagWireType(tag);
      boolean known = field != null && field.getLiteType().getWireType() == form;
      if (form == WireFormat.WIRETYPE_START_GROUP) {
        throw new IOException("the request has a group, as no message of ours does");
      } else if (known && field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outer = wire.pushLimit(wire.readRawVarint32());
        parts += 1 + partsOf(wire, field.getMessageType());
        wire.popLimit(outer);
      } else {
        wire.skipField(tag);
        parts += known && form != WireFormat.WIRETYPE_LENGTH_DELIMITED ? 0 : 1;
      }
    }
    return parts;
  }
}
