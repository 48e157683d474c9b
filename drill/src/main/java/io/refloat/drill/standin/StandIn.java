package io.refloat.drill.standin;

import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.control.Addressee;
import io.refloat.protocol.control.AttendReply;
import io.refloat.protocol.control.AttendRequest;
import io.refloat.protocol.control.CommandReply;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.CommandResult;
import io.refloat.protocol.control.FileChange;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.JoinRequest;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.control.RecordFilesRequest;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.server.ServerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One incarnation of a server that holds no data and writes no log. For any thread. */
final class StandIn implements AutoCloseable {
  private static final Duration HEARTBEAT_EVERY = Duration.ofMillis(250);
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final CommandResult DONE =
      CommandResult.newBuilder().setState(CommandResult.State.DONE).build();

  private final Environment environment = Environment.system();
  private final String name;
  private final ActiveCoordinator coordinator;
  private final Network.Listener listener;

  /** By epoch, and the one that has gone longest without a report first. Guarded by this. */
  private final LinkedHashMap<Long, EmptyShard> shards = new LinkedHashMap<>();

  private long generation;
  private volatile long incarnation;
  private volatile boolean closed;

  StandIn(String name, Network network, ActiveCoordinator coordinator) {
    this.name = name;
    this.coordinator = coordinator;
    var routes =
        new Routes()
            .add(
                HostingGrpc.getCommandMethod(), ask -> CompletableFuture.completedFuture(obey(ask)))
            .add(HostingGrpc.getAttendMethod(), this::attend);
    listener = network.listen(new Address("127.0.0.1", 0), routes);
  }

  String name() {
    return name;
  }

  /** Joins, and then sends heartbeats until it is closed. */
  CompletableFuture<Void> join(String rack) {
    var request =
        JoinRequest.newBuilder()
            .setName(name)
            .setRack(rack)
            .setAddress(listener.address().toString())
            .setToken(environment.random().nextLong())
            .setLeaseMillis((int) ServerSettings.DEFAULT_LEASE.toMillis())
            .build();
    return coordinator
        .call(MembershipGrpc.getJoinMethod(), request, PATIENCE)
        .thenAccept(
            reply -> {
              incarnation = reply.getIncarnation();
              beat();
            });
  }

  synchronized boolean hosts(long shard, long epoch) {
    EmptyShard hosted = shards.get(epoch);
    return hosted != null && hosted.id() == shard;
  }

  synchronized int shardCount() {
    return shards.size();
  }

  /** Reports a new file for up to {@code most} shards in one call, and counts those recorded. */
  CompletableFuture<Long> report(int most) {
    List<FileChange> changes = nextReports(most);
    var request =
        RecordFilesRequest.newBuilder().setIncarnation(incarnation).addAllChanges(changes).build();
    return coordinator
        .call(MembershipGrpc.getRecordFilesMethod(), request, PATIENCE)
        .thenApply(
            reply -> {
              reported(changes);
              return reply.getRecordedList().stream().filter(recorded -> recorded).count();
            });
  }

  @Override
  public void close() {
    closed = true;
    listener.close();
  }

  private synchronized List<FileChange> nextReports(int most) {
    var changes = new ArrayList<FileChange>();
    for (int left = Math.min(most, shards.size()); left > 0; left--) {
      Map.Entry<Long, EmptyShard> next = shards.firstEntry();
      shards.putLast(next.getKey(), next.getValue());
      next.getValue().nextReport().ifPresent(changes::add);
    }
    return changes;
  }

  private synchronized void reported(List<FileChange> changes) {
    for (FileChange change : changes) {
      EmptyShard shard = shards.get(change.getEpoch());
      if (shard != null) {
        shard.reported();
      }
    }
  }

  private void beat() {
    if (closed) {
      return;
    }
    var request = HeartbeatRequest.newBuilder().setIncarnation(incarnation).build();
    coordinator
        .call(MembershipGrpc.getHeartbeatMethod(), request, HEARTBEAT_TIMEOUT)
        .whenComplete((_, _) -> environment.after(HEARTBEAT_EVERY, this::beat));
  }

  private CompletableFuture<AttendReply> attend(AttendRequest request) {
    admit(request.getTo());
    var reply = new CompletableFuture<AttendReply>();
    environment.after(
        Duration.ofMillis(request.getWaitMillis()),
        () -> reply.complete(AttendReply.getDefaultInstance()));
    return reply;
  }

  private synchronized CommandReply obey(CommandRequest request) {
    admit(request.getTo());
    var reply = CommandReply.newBuilder();
    for (ShardCommand command : request.getCommandsList()) {
      if (command.hasOpen()) {
        shards.computeIfAbsent(command.getEpoch(), _ -> new EmptyShard(command));
      } else if (command.hasClose()) {
        shards.remove(command.getEpoch());
      }
      reply.addResults(DONE);
    }
    return reply.build();
  }

  private synchronized void admit(Addressee to) {
    if (to.getIncarnation() != incarnation || to.getGeneration() < generation) {
      throw Status.FAILED_PRECONDITION.asRuntimeException();
    }
    generation = to.getGeneration();
  }
}
