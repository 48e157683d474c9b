package io.refloat.cli.rehearsal;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.environment.VersionGate;
import io.refloat.environment.VersionRange;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.TrackedReply;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** One node's end of a network that has no sockets. Its addresses mean nothing outside it. */
final class MemoryNetwork implements Network {
  /** Of every node on it. */
  static final long CLUSTER_ID = 1;

  private static final Status REFUSED =
      Status.UNAVAILABLE.withCause(new ConnectException("connection refused"));

  private final Environment environment;
  private final Map<Address, ServedPort> ports;
  private final VersionGate version = new VersionGate(VersionRange.OF_THIS_BUILD);

  MemoryNetwork(Environment environment) {
    this(environment, new ConcurrentHashMap<>());
  }

  private MemoryNetwork(Environment environment, Map<Address, ServedPort> ports) {
    this.environment = environment;
    this.ports = ports;
  }

  /** Another node's end of the same network. */
  MemoryNetwork connect() {
    return new MemoryNetwork(environment, ports);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    var reply = new CompletableFuture<R>();
    Environment.Alarm deadline =
        environment.after(timeout, () -> fail(reply, Status.DEADLINE_EXCEEDED));
    reply.whenComplete((_, _) -> deadline.cancel());
    environment.start(
        "call",
        () -> {
          ServedPort port = ports.get(to);
          if (port == null) {
            fail(reply, REFUSED);
          } else {
            port.serve(method, copied(request), reply);
          }
        });
    return reply;
  }

  @Override
  public Listener listen(Address address, Routes routes) {
    var port = new ServedPort(address, routes);
    ports.put(address, port);
    return port;
  }

  @Override
  public long cluster() {
    return CLUSTER_ID;
  }

  @Override
  public VersionGate version() {
    return version;
  }

  @Override
  public void close() {}

  /** By way of its bytes, so that the code which writes and reads those is compiled too. */
  @SuppressWarnings("unchecked") // a message's parser makes its own kind
  private static <M> M copied(M message) {
    try {
      return message instanceof MessageLite it
          ? (M) it.getParserForType().parseFrom(it.toByteArray())
          : message;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a message cannot be read back", e);
    }
  }

  private static boolean fail(CompletableFuture<?> reply, Status status) {
    return reply.completeExceptionally(status.asRuntimeException());
  }

  private final class ServedPort implements Listener {
    private final Address address;
    private final Routes routes;

    /** One for each call that has not been answered. */
    private final Set<Runnable> resets = ConcurrentHashMap.newKeySet();

    ServedPort(Address address, Routes routes) {
      this.address = address;
      this.routes = routes;
    }

    @Override
    public Address address() {
      return address;
    }

    @Override
    public void close() {
      ports.remove(address, this);
      resets.forEach(Runnable::run);
    }

    @SuppressWarnings("unchecked") // the same method has the same types
    <Q, R> void serve(MethodDescriptor<Q, R> method, Q request, CompletableFuture<R> reply) {
      Runnable reset = () -> fail(reply, Status.UNAVAILABLE);
      resets.add(reset);
      reply.whenComplete((_, _) -> resets.remove(reset));
      for (Routes.Route<?, ?> route : routes.all()) {
        if (route.method().getFullMethodName().equals(method.getFullMethodName())) {
          answer((Routes.Route<Q, R>) route, request, reply);
          return;
        }
      }
      fail(reply, Status.UNIMPLEMENTED);
    }

    private <Q, R> void answer(Routes.Route<Q, R> route, Q request, CompletableFuture<R> reply) {
      CompletableFuture<R> answered = route.answer(request);
      answered.handle(
          (value, failure) -> {
            TrackedReply.sentOf(answered).complete(true);
            return failure == null
                ? reply.complete(copied(value))
                : fail(reply, route.statusOf(failure));
          });
    }
  }
}
