package io.refloat.drill.stage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.refloat.drill.members.ClockFit;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.InspectReply;
import io.refloat.protocol.control.InspectRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Reads servers' counters, and learns their clocks as it does. Safe from any thread. */
public final class Inspector {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Executor LATER =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  private final Network network;
  private final LongSupplier clock;
  private final Map<String, ClockFit> clocks = new ConcurrentHashMap<>();

  Inspector(Network network, LongSupplier clock) {
    this.network = network;
    this.clock = clock;
  }

  /** Gives nothing unless that very incarnation answers in time. */
  public CompletableFuture<Optional<InspectReply>> ask(ServerStatus server, Duration timeout) {
    return askAny(server, timeout)
        .thenApply(reply -> reply.filter(it -> it.getIncarnation() == server.getIncarnation()));
  }

  /** The same for whichever incarnation is at its address. */
  public CompletableFuture<Optional<InspectReply>> askAny(ServerStatus server, Duration timeout) {
    return send(server, InspectRequest.getDefaultInstance(), timeout);
  }

  private CompletableFuture<Optional<InspectReply>> send(
      ServerStatus server, InspectRequest request, Duration timeout) {
    long sent = clock.getAsLong();
    return network
        .call(Address.parse(server.getAddress()), HostingGrpc.getInspectMethod(), request, timeout)
        .thenApply(
            reply -> {
              long wall = TimeUnit.MICROSECONDS.toNanos(reply.getWallMicros());
              clockOf(reply).add(sent, wall, clock.getAsLong());
              return Optional.of(reply);
            })
        .exceptionally(_ -> Optional.empty());
  }

  /** Asks all at once, and leaves out those that are gone. */
  public List<InspectReply> survey(List<ServerStatus> servers) {
    return answersTo(servers.stream().map(server -> ask(server, TIMEOUT)).toList());
  }

  /** The same, but a call that fails is made again, and those that are slow are left out too. */
  public List<InspectReply> survey(List<ServerStatus> servers, Duration patience) {
    return surveyHeirs(servers, List.of(), patience);
  }

  /** The same, with the times of only those opens that the {@code dead} incarnations caused. */
  public List<InspectReply> surveyHeirs(
      List<ServerStatus> servers, List<Long> dead, Duration patience) {
    var request = InspectRequest.newBuilder().addAllDead(dead).build();
    long endNanos = clock.getAsLong() + patience.toNanos();
    return answersTo(servers.stream().map(server -> insist(server, request, endNanos)).toList());
  }

  private CompletableFuture<Optional<InspectReply>> insist(
      ServerStatus server, InspectRequest request, long endNanos) {
    Duration left = Duration.ofNanos(endNanos - clock.getAsLong());
    if (!left.isPositive()) {
      return completedFuture(Optional.empty());
    }
    return send(server, request, left)
        .thenCompose(
            reply ->
                reply.isEmpty()
                    ? completedFuture(endNanos)
                        .thenComposeAsync(end -> insist(server, request, end), LATER)
                    : completedFuture(
                        reply.filter(it -> it.getIncarnation() == server.getIncarnation())));
  }

  private static List<InspectReply> answersTo(
      List<CompletableFuture<Optional<InspectReply>>> calls) {
    return calls.stream().flatMap(call -> call.join().stream()).toList();
  }

  /** Asks all at once, and fails if any is gone. */
  public List<InspectReply> requireAll(List<ServerStatus> servers) {
    List<InspectReply> replies = survey(servers);
    List<String> answered = replies.stream().map(InspectReply::getName).toList();
    Stream<String> names = servers.stream().map(ServerStatus::getName);
    List<String> gone = names.filter(name -> !answered.contains(name)).toList();
    if (!gone.isEmpty()) {
      throw new IllegalStateException(
          "before the fault, " + String.join(", ", gone) + " died or was declared dead");
    }
    return replies;
  }

  /** A time in a server's reply, on the load's clock. */
  public long nanosOf(InspectReply reply, long wallMicros) {
    return clockOf(reply).oursAt(TimeUnit.MICROSECONDS.toNanos(wallMicros));
  }

  private ClockFit clockOf(InspectReply reply) {
    return clocks.computeIfAbsent(reply.getName(), _ -> new ClockFit());
  }
}
