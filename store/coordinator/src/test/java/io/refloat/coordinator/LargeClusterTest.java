package io.refloat.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.detection.ClusterTopology;
import io.refloat.coordinator.detection.FencePreparer;
import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.operations.CreateTable;
import io.refloat.coordinator.recovery.RecoverServer;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.Invariants;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.coordinator.time.EnginePace;
import io.refloat.coordinator.time.Timekeeping;
import io.refloat.coordinator.world.InstantWorld;
import io.refloat.coordinator.world.WorldStorage;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.procedure.Engine;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.testing.Rig;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.AttendReply;
import io.refloat.protocol.control.AttendRequest;
import io.refloat.protocol.control.CommandReply;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.CommandResult;
import io.refloat.storage.memory.MemoryStorage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/**
 * The core alone, with servers of 400 shards that answer at once. It asserts only how many records
 * and calls are needed, and prints how long things took. {@code -Drefloat.servers=600} is Tidewell.
 */
class LargeClusterTest {
  private static final int SERVERS = Integer.getInteger("refloat.servers", 30);
  private static final int RACKS = 15;
  private static final int SHARDS_EACH = 400;
  private static final int FILES_EACH = 5;
  private static final int LOG_MEGABYTES = 2_048;

  private final InstantWorld outside = new InstantWorld();
  private final ClusterDomain domain = new ClusterDomain();
  private final Obliging servers = new Obliging();
  private final Rig<ClusterState, ClusterChange, Effect> rig = new Rig<>(domain, this::lead);

  @Test
  void losingARackCostsRecordsAndCallsByTheServerAndNotByTheShard() {
    timed("create", this::createCluster);
    timed("record the files", this::addFiles);
    int lost = SERVERS / RACKS;
    IntStream.rangeClosed(1, lost).forEach(i -> outside.world.fillLog(i, LOG_MEGABYTES));
    servers.calls = 0;
    rig.engine()
        .post(
            transaction ->
                IntStream.rangeClosed(1, lost)
                    .forEach(
                        i -> RecoverServer.declareDead(transaction, new IncarnationId(i), "lost")));
    var records = new AtomicInteger();
    timed("recover a rack", () -> records.set(runCountingRecords()));
    System.out.printf(
        "%d records and %d calls for %d servers%n", records.get(), servers.calls, lost);

    ClusterState state = rig.view().state();
    assertThat(state.shards()).allMatch(ShardState::isSettled);
    assertThat(records.get()).isLessThan(lost * 80 + 8 * SERVERS);
    assertThat(servers.calls).isLessThan(lost * 80 + 8 * SERVERS);
    assertThat(state.servers().latest().stream().filter(server -> !server.isDead()))
        .allSatisfy(it -> assertThat(state.shardsOn(it.incarnation()).size()).isBetween(427, 430));
    assertThat(Invariants.violations(state.image())).isEmpty();
    assertSurvivesASnapshot(state);
  }

  private void assertSurvivesASnapshot(ClusterState state) {
    var bytes = new ByteArrayOutputStream();
    timed("write a snapshot", () -> domain.writeSnapshot(state, bytes));
    System.out.printf("%d bytes for %d shards%n", bytes.size(), state.shards().size());
    var input = new ByteArrayInputStream(bytes.toByteArray());
    var loaded = new AtomicReference<>(state);
    timed("load it", () -> loaded.set(domain.readSnapshot(input)));
    ClusterState copy = requireNonNull(loaded.get());
    assertThat(copy.image().shardsByVersion().equals(state.image().shardsByVersion())).isTrue();
    var again = new ByteArrayOutputStream();
    domain.writeSnapshot(copy, again);
    assertThat(Arrays.mismatch(again.toByteArray(), bytes.toByteArray())).isNegative();
  }

  private void createCluster() {
    transact(
        transaction -> {
          for (int i = 1; i <= SERVERS; i++) {
            String rack = "r" + (i - 1) * RACKS / SERVERS;
            var address = new Address("s" + i, 1);
            transaction.change(new ClusterChange.ServerJoined("s" + i, rack, address, i));
            transaction.change(new ClusterChange.ServerReady(new IncarnationId(i)));
          }
        });
    List<RowKey> keys =
        IntStream.range(1, SERVERS * SHARDS_EACH)
            .mapToObj(i -> ClusterScenario.key(HexFormat.of().toHexDigits(i)))
            .toList();
    transact(it -> it.submit(new CreateTable("t", ClusterScenario.FAMILIES, keys)));
  }

  private void addFiles() {
    IntStream.rangeClosed(1, SERVERS).forEach(i -> transact(it -> addFiles(it, i)));
  }

  private static void addFiles(
      Transaction<ClusterState, ClusterChange, Effect> transaction, int server) {
    for (ShardId id : List.copyOf(transaction.state().shardsOn(new IncarnationId(server)))) {
      ShardState shard = transaction.state().shard(id);
      for (int i = 1; i <= FILES_EACH; i++) {
        String path = StorageLayout.sortedFile(shard.epoch().value(), i);
        var file = new SortedFileRef(path, 75 << 20, shard.range());
        transaction.change(
            new ClusterChange.FilesChanged(shard.id(), List.of(file), List.of(), i, false));
      }
    }
  }

  private int runCountingRecords() {
    int records = 0;
    for (var batch = rig.next(); batch.isPresent(); batch = rig.next()) {
      records += batch.get().records();
      rig.persist(batch.get());
      rig.release(batch.get());
    }
    return records;
  }

  private void transact(Consumer<Transaction<ClusterState, ClusterChange, Effect>> work) {
    rig.engine().post(work);
    rig.run();
    assertThat(rig.bugs()).isEmpty();
  }

  private CoordinatorLeader lead(Engine<ClusterState, ClusterChange, Effect> engine) {
    var storage = new WorldStorage(outside.world, new MemoryStorage(outside));
    var settings = CoordinatorSettings.of("c", "r", new Address("c", 1));
    var topology = new ClusterTopology(storage, List::of);
    return new CoordinatorLeader(
        new Term(engine, outside, servers, storage, settings.timeouts()),
        settings,
        new Timekeeping.Host(
            new ProcessClocks(outside), "c", new EnginePace(Timeouts.DEFAULT), List::of),
        List::of,
        topology,
        new FencePreparer(storage, topology, outside, settings.timeouts(), (_, _) -> {}),
        Assertions::fail,
        () -> {});
  }

  private static void timed(String what, Runnable work) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long start = System.nanoTime();
    long cpuBefore = threads.getCurrentThreadCpuTime();
    work.run();
    System.out.printf(
        "%s: %d ms, of which %d ms on this thread's CPU%n",
        what,
        (System.nanoTime() - start) / 1_000_000,
        (threads.getCurrentThreadCpuTime() - cpuBefore) / 1_000_000);
  }

  /** Servers that say at once that they have done as asked. Every task has edits of every shard. */
  private static final class Obliging implements Network {
    int calls;

    @Override
    @SuppressWarnings("unchecked") // each kind of request has its own kind of reply
    public <Q, R> CompletableFuture<R> call(
        Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
      calls++;
      return switch (request) {
        case CommandRequest commands -> CompletableFuture.completedFuture((R) done(commands));
        case AttendRequest attend when attend.getWaitMillis() == 0 ->
            CompletableFuture.completedFuture((R) AttendReply.getDefaultInstance());
        default -> new CompletableFuture<>();
      };
    }

    private static CommandReply done(CommandRequest request) {
      var done = CommandResult.newBuilder().setState(CommandResult.State.DONE).build();
      return CommandReply.newBuilder()
          .addAllResults(Collections.nCopies(request.getCommandsCount(), done))
          .build();
    }

    @Override
    public Listener listen(Address address, Routes routes) {
      throw new UnsupportedOperationException("nobody calls the coordinator here");
    }

    @Override
    public void close() {}
  }
}
