package io.refloat.coordinator.world;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.DraftedOpens;
import io.refloat.protocol.Routes;
import io.refloat.protocol.control.AttendReply;
import io.refloat.protocol.control.AttendRequest;
import io.refloat.protocol.control.CommandReply;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.CommandResult;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.JoinRequest;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.control.RecordFilesReply;
import io.refloat.protocol.control.RecordFilesRequest;
import io.refloat.protocol.examination.ExaminationGrpc;
import io.refloat.protocol.examination.RespondReply;
import io.refloat.protocol.waves.WaveService;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A server's process in the simulation: it joins, heartbeats, writes, and rejoins if dismissed. */
public final class SimulatedServer {
  private static final Duration HEARTBEAT = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(5);

  public final String name;
  public final String rack;
  public final SimulatedNode node;

  /** What its heartbeats say of its log. */
  public Duration logStalled = Duration.ZERO;

  /** How late its heartbeats say that they are. */
  public Duration overslept = Duration.ZERO;

  /** What its heartbeats say of the catalog. */
  public Duration catalogUnanswered = Duration.ZERO;

  /** How long the answer to a command is held back, once the command has been carried out. */
  public Duration replyTime = Duration.ZERO;

  /** What is done to each later incarnation before it gets a command. */
  public Consumer<StandIn> onJoining = _ -> {};

  /** Whether it has stopped sending heartbeats, though it answers every call. */
  public boolean mute;

  /** The longest that it keeps an examination's call waiting. */
  public Duration dawdles = Duration.ZERO;

  /** How often it has been told to prepare for a recovery. */
  public int timesPrepared;

  private final World world;
  private final Address address;
  private final ActiveCoordinator coordinator;
  private DraftedOpens drafts;
  private @Nullable StandIn current;

  public SimulatedServer(World world, SimulatedNode node, String rack, List<Address> coordinators) {
    this.world = world;
    this.node = node;
    this.name = node.host();
    this.rack = rack;
    this.address = new Address(name, 1);
    this.coordinator = ActiveCoordinator.forServer(coordinators, node.network(), node);
    drafts = new DraftedOpens(node, Timeouts.DEFAULT);
    Routes routes =
        new Routes()
            .add(
                HostingGrpc.getPrepareMethod(),
                it -> {
                  timesPrepared++;
                  return completedFuture(drafts.keep(it));
                })
            .add(ExaminationGrpc.getRespondMethod(), _ -> respond())
            .addBlocking(HostingGrpc.getCommandMethod(), node, it -> command(drafts.expand(it)))
            .addBlocking(HostingGrpc.getAttendMethod(), node, this::attend);
    WaveService.addTo(routes, node.network(), node, Timeouts.DEFAULT);
    node.network().listen(address, routes);
    node.start("main", this::live);
  }

  /** Its present incarnation, or a refusal while it has none. */
  public StandIn standIn() {
    if (current == null) {
      throw Status.FAILED_PRECONDITION.asRuntimeException();
    }
    return current;
  }

  public void forgetDrafts() {
    drafts = new DraftedOpens(node, Timeouts.DEFAULT);
  }

  private CompletableFuture<RespondReply> respond() {
    var reply = new CompletableFuture<RespondReply>();
    Duration wait = dawdles.isZero() || node.random().nextBoolean() ? Duration.ZERO : dawdles;
    node.after(wait, () -> reply.complete(RespondReply.getDefaultInstance()));
    return reply;
  }

  private void live() {
    long former = 0;
    while (true) {
      StandIn standIn = world.join(join(former), this::record);
      onJoining.accept(standIn);
      current = standIn;
      var heartbeat = HeartbeatRequest.newBuilder().setIncarnation(standIn.incarnation);
      while (!ask(
              MembershipGrpc.getHeartbeatMethod(),
              () ->
                  heartbeat
                      .setOversleptMillis((int) overslept.toMillis())
                      .setLogStalledMillis((int) logStalled.toMillis())
                      .setCatalogUnansweredMillis((int) catalogUnanswered.toMillis())
                      .build())
          .getDismissed()) {
        standIn.write();
        do {
          pause(HEARTBEAT);
        } while (mute);
      }
      current = null;
      former = standIn.incarnation;
    }
  }

  private long join(long former) {
    var request =
        JoinRequest.newBuilder()
            .setName(name)
            .setRack(rack)
            .setAddress(address.toString())
            .setToken(node.random().nextLong())
            .setAfterIncarnation(former)
            .build();
    return ask(MembershipGrpc.getJoinMethod(), () -> request).getIncarnation();
  }

  private CompletableFuture<RecordFilesReply> record(RecordFilesRequest request) {
    return coordinator.call(MembershipGrpc.getRecordFilesMethod(), request, TIMEOUT);
  }

  private CommandReply command(CommandRequest request) {
    StandIn standIn = standIn();
    long start = node.nanos();
    CommandReply reply = standIn.command(request);
    while (node.since(start).toMillis() < request.getWaitMillis()
        && reply.getResultsList().stream()
            .anyMatch(result -> result.getState() == CommandResult.State.WORKING)) {
      pause(POLL.plus(node.since(start).dividedBy(4)));
      reply = standIn.command(request);
    }
    if (!replyTime.isZero()) {
      pause(replyTime);
    }
    return reply;
  }

  private AttendReply attend(AttendRequest request) {
    standIn().admit(request.getTo());
    pause(Duration.ofMillis(request.getWaitMillis()));
    return AttendReply.getDefaultInstance();
  }

  private <Q, R> R ask(MethodDescriptor<Q, R> method, Supplier<Q> request) {
    while (true) {
      try {
        return coordinator.call(method, request.get(), TIMEOUT).join();
      } catch (CompletionException tryAgain) {
        pause(POLL);
      }
    }
  }

  private void pause(Duration duration) {
    try {
      node.sleep(duration);
    } catch (InterruptedException e) {
      throw new IllegalStateException("nobody interrupts a stand-in", e);
    }
  }
}
