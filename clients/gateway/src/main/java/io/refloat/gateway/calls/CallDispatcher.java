package io.refloat.gateway.calls;

import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.refloat.client.RefloatClient;
import io.refloat.environment.ComputeTurns;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.protocol.security.AccessControl;
import io.refloat.protocol.security.AccessRole;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives each call a thread, on which its request is checked, parsed and answered. */
public final class CallDispatcher {
  /** What else comes late does no harm, or does not say when it began. */
  private static final Set<String> WRITES =
      Set.of("MutateRow", "MutateRows", "CheckAndMutateRow", "ReadModifyWriteRow");

  private final Map<String, ServerServiceDefinition.Builder> services = new LinkedHashMap<>();
  private final RefloatClient client;
  private final CallMemory memory;
  private final ComputeTurns turns;
  private final LateAttempts lateAttempts;
  private final Environment environment;

  /** Answers with any number of responses. Sending one waits until the caller has room for it. */
  public interface StreamingHandler<Q, R> {
    void handle(Q request, GatewayCall call, Consumer<R> responses);
  }

  public CallDispatcher(RefloatClient client, long memoryBytes, Environment environment) {
    this.client = client;
    this.memory = new CallMemory(memoryBytes, environment);
    this.turns = new ComputeTurns(environment);
    this.lateAttempts = new LateAttempts(environment);
    this.environment = environment;
  }

  public <Q extends Message, R extends MessageLite> void addUnary(
      MethodDescriptor<Q, R> method, BiFunction<Q, GatewayCall, R> handler) {
    addStreaming(method, (request, call, out) -> out.accept(handler.apply(request, call)));
  }

  @SuppressWarnings("unchecked") // only its handler sends on a call, and only an R
  public <Q extends Message, R extends MessageLite> void addStreaming(
      MethodDescriptor<Q, R> method, StreamingHandler<Q, R> handler) {
    var endpoint = new Endpoint<>(method, handler);
    services
        .computeIfAbsent(
            Objects.requireNonNull(method.getServiceName()), ServerServiceDefinition::builder)
        .addMethod(
            method.toBuilder(ReceivedRequest.MARSHALLER, method.getResponseMarshaller()).build(),
            (stream, headers) -> {
              var call = GatewayCall.accept((ServerCall<?, MessageLite>) stream, headers);
              showClock(headers, stream.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
              if (WRITES.contains(endpoint.name)) {
                call.compareClocks(headers);
                call.countDelay(lateAttempts, headers, stream.getAttributes());
              }
              call.finishAtDeadline();
              // With room for a second request, all that the caller sends is seen and counted.
              stream.request(2);
              return new RequestListener(endpoint, call);
            });
  }

  /** By host for short-lived callers, and by connection for those that share an address. */
  private void showClock(Metadata headers, @Nullable SocketAddress peer) {
    long micros = LateAttempts.beganMicros(headers);
    if (micros > 0
        && AccessControl.callerHas(AccessRole.READ_ONLY)
        && peer instanceof InetSocketAddress caller) {
      long host = (long) caller.getHostString().hashCode() << Integer.SIZE | 1 << Character.SIZE;
      client.showCallersClock(host, micros);
      client.showCallersClock(host + caller.getPort(), micros);
    }
  }

  public List<ServerServiceDefinition> services() {
    return services.values().stream().map(ServerServiceDefinition.Builder::build).toList();
  }

  /** The port must have this, which gives each connection what its calls share. */
  public ServerTransportFilter connections() {
    return CallerClock.forEachConnection(environment);
  }

  /** The port must have these, since a call begins with its tracer. */
  public ServerStreamTracer.Factory tracers() {
    return new ServerStreamTracer.Factory() {
      @Override
      public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
        var call = new GatewayCall(memory, turns, headers, environment);
        call.takeTimeoutFrom(headers);
        return call.tracer();
      }
    };
  }

  private final class Endpoint<Q extends Message, R extends MessageLite> {
    private final String name;
    private final Q prototype;
    private final StreamingHandler<Q, R> handler;
    private final Metrics.Timer timer;

    Endpoint(MethodDescriptor<Q, R> method, StreamingHandler<Q, R> handler) {
      this.name = Objects.requireNonNull(method.getBareMethodName());
      this.prototype = method.parseRequest(InputStream.nullInputStream());
      this.handler = handler;
      String help = "How long calls took, from the whole request to the last response.";
      this.timer =
          environment.metrics().timer("refloat_gateway_call_seconds", help, "method", name);
    }

    void serve(ReceivedRequest request, GatewayCall call) {
      long start = environment.nanos();
      try (request) {
        call.checkAlive();
        call.library().checkServed();
        handler.handle(
            StrictParser.parse(prototype, request.bytes(), request.held()), call, call::send);
        call.finish(Status.OK);
      } catch (RuntimeException e) {
        call.finish(CallStatuses.of(e));
      }
      call.noteHandled();
      timer.record(environment.since(start));
      if (call.outcome() != Status.Code.OK) {
        String help = "Calls that ended with an error.";
        String code = call.outcome().name();
        environment
            .metrics()
            .counter("refloat_gateway_errors_total", help, "method", name, "code", code)
            .increment();
      }
    }
  }

  /** Runs on the network's thread. */
  private final class RequestListener extends ServerCall.Listener<ReceivedRequest> {
    private final Endpoint<?, ?> endpoint;
    private final GatewayCall call;

    /** Until the handler has it, which then closes it. */
    private @Nullable ReceivedRequest request;

    RequestListener(Endpoint<?, ?> endpoint, GatewayCall call) {
      this.endpoint = endpoint;
      this.call = call;
    }

    @Override
    public void onMessage(ReceivedRequest received) {
      if (request == null) {
        request = received;
      } else {
        received.close();
        call.finish(Status.INVALID_ARGUMENT.withDescription("a call has one request"));
      }
    }

    @Override
    public void onHalfClose() {
      ReceivedRequest whole = request;
      request = null;
      if (whole == null) {
        call.finish(Status.INVALID_ARGUMENT.withDescription("the call has no request"));
      } else if (call.hasEnded()) {
        whole.close();
      } else {
        call.noteArrived();
        if (WRITES.contains(endpoint.name)) {
          // The answer can then travel while the request is parsed.
          var _ = call.pingCaller();
        }
        environment.start(endpoint.name, () -> endpoint.serve(whole, call));
      }
    }

    @Override
    public void onReady() {
      call.noteWritable();
    }

    @Override
    public void onCancel() {
      if (request != null) {
        request.close();
        request = null;
      }
    }

    @Override
    public void onComplete() {
      onCancel();
    }
  }
}
