package io.refloat.protocol;

import com.google.common.primitives.Ints;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Looks at a client's request before it is parsed. Two bytes on the wire can be fifty as an object,
 * so a handler's own limits would come after the heap had gone.
 *
 * <p>A refusal is thrown only when the request is asked for. From a parser, gRPC would take it for
 * a bug.
 */
final class RequestScreen<Q> implements Marshaller<Supplier<Q>> {
  private static final int LEAST_BYTES_OF_A_PART = 2;

  /** Generous, since the handler holds a batch to the exact limit. */
  private static final int MOST_ITEMS = 2 * Limits.MAX_BATCH_ITEMS;

  /** Never less than a request on a shared stream may have. */
  private static final int BEARABLE_BYTES =
      Math.max(Ints.saturatedCast(Runtime.getRuntime().maxMemory() / 512), 2 * Intake.LARGE_BYTES);

  private final Marshaller<Q> parser;
  private final RequestLimit limit;

  private RequestScreen(Marshaller<Q> parser, RequestLimit limit) {
    this.parser = parser;
    this.limit = limit;
  }

  static <Q, R> MethodDescriptor<Supplier<Q>, R> guard(MethodDescriptor<Q, R> method) {
    return guard(method, RequestLimit.of(method));
  }

  /** For a service with handlers of its own. A refusal ends the call, and they never see it. */
  static ServerServiceDefinition guardService(ServerServiceDefinition service, RequestLimit limit) {
    var guarded = ServerServiceDefinition.builder(service.getServiceDescriptor().getName());
    service.getMethods().forEach(method -> guarded.addMethod(guardHandler(method, limit)));
    return guarded.build();
  }

  @SuppressWarnings("unchecked") // a call has the type of its requests only in its descriptor
  private static <Q, R> ServerMethodDefinition<Supplier<Q>, R> guardHandler(
      ServerMethodDefinition<Q, R> method, RequestLimit limit) {
    return ServerMethodDefinition.create(
        guard(method.getMethodDescriptor(), limit),
        (call, headers) ->
            new ScreenedListener<>(
                method.getServerCallHandler().startCall((ServerCall<Q, R>) call, headers)));
  }

  /** For a stream whose messages hold requests as plain bytes, in which nothing can be counted. */
  static <Q, R> MethodDescriptor<Supplier<Q>, R> guardEnvelopes(MethodDescriptor<Q, R> stream) {
    RequestLimit ofRequest = RequestLimit.DATA;
    return guard(stream, new RequestLimit(harmlessBytes(ofRequest), ofRequest.parts()));
  }

  private static <Q, R> MethodDescriptor<Supplier<Q>, R> guard(
      MethodDescriptor<Q, R> method, RequestLimit limit) {
    var screen = new RequestScreen<>(method.getRequestMarshaller(), limit);
    return method.toBuilder(screen, method.getResponseMarshaller()).build();
  }

  /** So few bytes cannot hold too many parts, nor more than the heap bears for a moment. */
  private static int harmlessBytes(RequestLimit limit) {
    return Math.min(Math.min(limit.bytes(), limit.parts() * LEAST_BYTES_OF_A_PART), BEARABLE_BYTES);
  }

  @Override
  public InputStream stream(Supplier<Q> request) {
    return parser.stream(request.get());
  }

  @Override
  public Supplier<Q> parse(InputStream wire) {
    try {
      boolean passes =
          limit.equals(RequestLimit.NONE)
              || (wire instanceof KnownLength && wire.available() <= harmlessBytes(limit));
      Q request = parser.parse(passes ? wire : new ByteArrayInputStream(screened(wire)));
      return () -> request;
    } catch (IOException e) {
      return refusal(e.getMessage());
    } catch (StatusRuntimeException e) {
      return refusal("the request cannot be parsed: " + e.getStatus().getDescription());
    }
  }

  private Supplier<Q> refusal(@Nullable String why) {
    return () -> {
      throw Status.INVALID_ARGUMENT.withDescription(why).asRuntimeException();
    };
  }

  private byte[] screened(InputStream wire) throws IOException {
    // Of a compressed request, the length is known only by reading it.
    boolean tooLong = wire.available() > limit.bytes();
    byte[] bytes = wire.readNBytes(tooLong ? 0 : limit.bytes());
    if (wire.read() >= 0) {
      throw new IOException("such a request to this node has at most " + limit.bytes() + " bytes");
    }
    var kind =
        (Message) Objects.requireNonNull(((PrototypeMarshaller<Q>) parser).getMessagePrototype());
    int parts = partsOf(CodedInputStream.newInstance(bytes), kind.getDescriptorForType());
    if (parts > limit.parts()) {
      throw new IOException(
          "such a request to this node has at most " + limit.parts() + " parts, not " + parts);
    }
    int items = itemsOf(CodedInputStream.newInstance(bytes));
    if (items > MOST_ITEMS) {
      throw new IOException("a batch has at most " + Limits.MAX_BATCH_ITEMS + " items");
    }
    return bytes;
  }

  /** The outermost parts, which are the costliest as objects. */
  private static int itemsOf(CodedInputStream wire) throws IOException {
    int items = 0;
    for (int tag = wire.readTag(); tag != 0; tag = wire.readTag()) {
      wire.skipField(tag);
      items++;
    }
    return items;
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
