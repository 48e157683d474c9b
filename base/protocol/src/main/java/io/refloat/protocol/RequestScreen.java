package io.refloat.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Parses a request only once there is memory for it. Two bytes on the wire can be hundreds as
 * objects, so a handler's own limits would come after the heap had gone.
 */
final class RequestScreen<Q> implements Marshaller<Screened<Q>> {
  /** Such a request is not counted, so that no flood keeps heartbeats and votes out. */
  private static final int TINY_BYTES = 1 << 10;

  /** A question must also take no more of the heap than this, a part of what its stream may. */
  private static final int TINY_HEAP_BYTES = 4 << 10;

  private final Marshaller<Q> parser;
  private final RequestLimit limit;
  private final boolean isOfQuestion;
  private final RequestMemory memory;
  private final LongPredicate handlerHasRoom;

  RequestScreen(
      Marshaller<Q> parser,
      RequestLimit limit,
      RequestMemory memory,
      LongPredicate handlerHasRoom) {
    this.parser = parser;
    this.limit = limit;
    this.isOfQuestion = limit.isOfQuestion();
    this.memory = memory;
    this.handlerHasRoom = handlerHasRoom;
  }

  /** For a method whose handler has no say. */
  static <Q> RequestScreen<Q> of(MethodDescriptor<Q, ?> method, RequestMemory memory) {
    return new RequestScreen<>(
        method.getRequestMarshaller(),
        RequestLimit.of(method),
        memory.partFor(method),
        bytes -> true);
  }

  <R> MethodDescriptor<Screened<Q>, R> guard(MethodDescriptor<Q, R> method) {
    return method.toBuilder(this, method.getResponseMarshaller()).build();
  }

  /** For a service with handlers of its own. A refusal ends the call, and they never see it. */
  static ServerServiceDefinition guardService(
      ServerServiceDefinition service, RequestMemory memory) {
    var guarded = ServerServiceDefinition.builder(service.getServiceDescriptor().getName());
    service.getMethods().forEach(method -> guarded.addMethod(guardHandler(method, memory)));
    return guarded.build();
  }

  @SuppressWarnings("unchecked") // a call has the type of its requests only in its descriptor
  private static <Q, R> ServerMethodDefinition<Screened<Q>, R> guardHandler(
      ServerMethodDefinition<Q, R> method, RequestMemory memory) {
    return ServerMethodDefinition.create(
        of(method.getMethodDescriptor(), memory).guard(method.getMethodDescriptor()),
        (call, headers) ->
            new ScreenedListener<>(
                method.getServerCallHandler().startCall((ServerCall<Q, R>) call, headers)));
  }

  @Override
  public InputStream stream(Screened<Q> screened) {
    return parser.stream(screened.request().get());
  }

  @Override
  public Screened<Q> parse(InputStream wire) {
    return screen(wire, () -> parser.parse(wire));
  }

  /** For a request that came in an envelope, on a stream that calls share. */
  Screened<Q> parse(ByteString request) {
    if (request.size() > TINY_BYTES || isOfQuestion) {
      return screen(request.newInput(), () -> CallStreams.decode(parser, request));
    }
    try {
      return Screened.passed(CallStreams.decode(parser, request), Screened.HOLDS_NOTHING);
    } catch (RuntimeException e) {
      return unparsable(e);
    }
  }

  /** For a request that its caller parses itself, and counts from then on. Throws the refusal. */
  void requireRoomFor(ByteString request) {
    try {
      Runnable release = reserve(request.newInput());
      if (release == null) {
        throw NoRoom.TO_PARSE.asRuntimeException();
      }
      release.run();
    } catch (IOException e) {
      throw Status.INVALID_ARGUMENT.withDescription(e.getMessage()).asRuntimeException();
    }
  }

  private Screened<Q> screen(InputStream wire, Supplier<Q> parse) {
    Runnable release;
    try {
      release = reserve(wire);
    } catch (IOException e) {
      return Screened.refused(Status.INVALID_ARGUMENT.withDescription(e.getMessage()));
    }
    if (release == null) {
      return Screened.refused(NoRoom.TO_PARSE);
    }
    try {
      return Screened.passed(parse.get(), release);
    } catch (RuntimeException e) {
      release.run();
      return unparsable(e);
    }
  }

  private static <Q> Screened<Q> unparsable(RuntimeException e) {
    String why =
        e instanceof StatusRuntimeException it ? it.getStatus().getDescription() : e.toString();
    return Screened.refused(
        Status.INVALID_ARGUMENT.withDescription("the request cannot be parsed: " + why));
  }

  /** Null if there is no room now. Throws if there never will be. */
  private @Nullable Runnable reserve(InputStream wire) throws IOException {
    if (!wire.markSupported()) {
      throw new IOException("a request must not be compressed");
    }
    int bytes = wire.available();
    require(bytes, limit.bytes(), "bytes");
    if (bytes <= TINY_BYTES && (!isOfQuestion || measure(wire, bytes) <= TINY_HEAP_BYTES)) {
      return Screened.HOLDS_NOTHING;
    }
    // Most requests are so short that the worst can be assumed, which saves reading them twice.
    Runnable guessed =
        bytes > limit.parts() / 2
            ? null
            : memory.tryReserveGuess((long) bytes * RequestShape.MOST_HEAP_PER_BYTE);
    if (guessed != null) {
      return guessed;
    }
    long heapBytes = measure(wire, bytes);
    return handlerHasRoom.test(heapBytes) ? memory.tryReserve(heapBytes) : null;
  }

  private long measure(InputStream wire, int bytes) throws IOException {
    var kind =
        (Message) Objects.requireNonNull(((PrototypeMarshaller<Q>) parser).getMessagePrototype());
    wire.mark(bytes);
    var shape =
        RequestShape.of(CodedInputStream.newInstance(wire), bytes, kind.getDescriptorForType());
    wire.reset();
    require(shape.parts(), limit.parts(), "parts");
    require(shape.items(), limit.items(), "items");
    long heapBytes = shape.heapBytes(limit.heapPerItem());
    if (heapBytes > memory.mostForOne()) {
      throw new IOException(
          "the request would take %d MiB of this node's heap, which allows %d for one: send it in pieces"
              .formatted(heapBytes >> 20, memory.mostForOne() >> 20));
    }
    return heapBytes;
  }

  private static void require(int count, int most, String what) throws IOException {
    if (count > most) {
      throw new IOException(
          "such a request to this node has at most %d %s, not %d".formatted(most, what, count));
    }
  }
}
