package io.refloat.coordinator.world;

import static java.util.Objects.requireNonNull;

import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.VersionGate;
import io.refloat.environment.VersionRange;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.NodeVersions;
import io.refloat.protocol.Routes;
import io.refloat.protocol.control.AttendReply;
import io.refloat.protocol.control.AttendRequest;
import io.refloat.protocol.control.CommandReply;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.CommandResult;
import io.refloat.protocol.control.PrepareRequest;
import io.refloat.protocol.silence.SilenceReport;
import io.refloat.protocol.version.GetVersionRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * The network and environment of a coordinator under the crash harness. Everything happens on the
 * caller's thread, and time passes when the test says so. A fence may take a moment, so that
 * waiting steps get to see a shard that is being recovered. Servers never go silent here: one that
 * is declared dead runs on as a zombie, which is the harder case.
 */
public final class InstantWorld implements Environment, Network {
  public final World world = new World(this::nanos, new Random(1));

  /** Otherwise a recovery is over before any waiting step has seen it. */
  public boolean fencesTakeAMoment;

  /** Whether all work on other threads waits, as a fence may. */
  public boolean threadsTakeAMoment;

  private final VersionGate version =
      new VersionGate(VersionRange.of(5, ClusterVersion.NEWEST.number() + 1));
  private final Map<Address, StandIn> servers = new HashMap<>();
  private final List<Runnable> heldCalls = new ArrayList<>();
  private long nanos;

  public void serve(Address address, StandIn server) {
    servers.put(address, server);
  }

  /** Moves the clock, and answers the calls that were being held. */
  public void pass(Duration time) {
    nanos += time.toNanos();
    List<Runnable> due = List.copyOf(heldCalls);
    heldCalls.clear();
    due.forEach(Runnable::run);
  }

  /** Answers any one of the calls that are being held. */
  public void answerOne(RandomGenerator choice) {
    if (!heldCalls.isEmpty()) {
      heldCalls.remove(choice.nextInt(heldCalls.size())).run();
    }
  }

  @Override
  @SuppressWarnings("unchecked") // each kind of request has its own kind of reply
  public <Q, R> CompletableFuture<R> call(
      Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    StandIn server = requireNonNull(servers.get(to));
    var reply = new CompletableFuture<R>();
    switch (request) {
      case CommandRequest command -> {
        CommandReply results;
        try {
          results = server.command(command);
        } catch (StatusRuntimeException fromADeposedCoordinator) {
          return CompletableFuture.failedFuture(fromADeposedCoordinator);
        }
        boolean working =
            results.getResultsList().stream()
                .anyMatch(result -> result.getState() == CommandResult.State.WORKING);
        answer(working, () -> reply.complete((R) results));
      }
      case AttendRequest attend ->
          answer(
              attend.getWaitMillis() > 0,
              () -> reply.complete((R) AttendReply.getDefaultInstance()));
      case SilenceReport _, PrepareRequest _ -> {}
      case GetVersionRequest _ -> reply.complete((R) NodeVersions.of(version()));
      default -> throw new IllegalArgumentException("no server answers " + method);
    }
    return reply;
  }

  /** Of a build with one version to come, shared by the coordinator and its servers. */
  @Override
  public VersionGate version() {
    return version;
  }

  private void answer(boolean later, Runnable answer) {
    if (later) {
      heldCalls.add(answer);
    } else {
      answer.run();
    }
  }

  @Override
  public Listener listen(Address address, Routes routes) {
    throw new UnsupportedOperationException("the test calls the coordinator's services itself");
  }

  @Override
  public void close() {}

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMicros() {
    return nanos / 1_000;
  }

  @Override
  public RandomGenerator random() {
    return world.random;
  }

  @Override
  public Alarm after(Duration delay, Runnable action) {
    throw new UnsupportedOperationException("the core's timers belong to the engine");
  }

  /**
   * A map's feed never gets its turn. It waits for the core, which has only the caller's thread to
   * run on, and nobody follows a map here.
   */
  @Override
  public Thread start(String name, Runnable work) {
    if (!name.equals("feed-map")) {
      answer(threadsTakeAMoment || (fencesTakeAMoment && name.startsWith("fence")), work);
    }
    return Thread.currentThread();
  }

  @Override
  public Thread startDedicated(String name, Runnable work) {
    return start(name, work);
  }
}
