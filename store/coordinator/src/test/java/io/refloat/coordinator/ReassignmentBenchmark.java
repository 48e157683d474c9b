package io.refloat.coordinator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.operations.CreateTable;
import io.refloat.coordinator.state.CheckpointRef;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.environment.Environment;
import io.refloat.environment.SilenceFeed;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.VersionGate;
import io.refloat.environment.VersionRange;
import io.refloat.procedure.Engine;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.runner.Runner;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.AttendReply;
import io.refloat.protocol.control.AttendRequest;
import io.refloat.protocol.control.CommandReply;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.CommandResult;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.protocol.control.PrepareReply;
import io.refloat.protocol.control.PrepareRequest;
import io.refloat.protocol.silence.SilenceReport;
import io.refloat.protocol.silence.SilenceReportReply;
import io.refloat.protocol.wave.Answer;
import io.refloat.protocol.wave.WaveReply;
import io.refloat.protocol.wave.WaveRequest;
import io.refloat.protocol.waves.Notices;
import io.refloat.storage.Locator;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.MemoryStorage;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Times the coordinator's part of losing a rack at Tidewell's size, on its real threads. Servers
 * are only answers, calls are encoded and not sent, an append takes 1 ms and a fence 20. The
 * argument is the number of servers. See journal/decisions/reassigning-a-rack.md.
 */
final class ReassignmentBenchmark implements Network {
  private static final int RACKS = 15;
  private static final int SHARDS_EACH = 400;
  private static final int FILES_EACH = 8;
  private static final int LOSSES = 4;
  private static final Duration SUSPECTED_FOR = ofMillis(100);

  private final Environment environment = Environment.system();
  private final MemoryStorage storage = new MemoryStorage(environment);
  private final VersionGate version = new VersionGate(VersionRange.OF_THIS_BUILD);
  private final SilenceFeed silence = new SilenceFeed();
  private final CompletableFuture<CoordinatorLeader> leader = new CompletableFuture<>();
  private final Map<Long, Integer> drafts = new ConcurrentHashMap<>();
  private final AtomicLong inherited = new AtomicLong();
  private final AtomicLong lastPrepare = new AtomicLong();
  private final AtomicLong lastFenceBegun = new AtomicLong();
  private final AtomicLong lastCommand = new AtomicLong();
  private final AtomicLong calls = new AtomicLong();
  private final AtomicLong bytesSent = new AtomicLong();
  private final Engine<ClusterState, ClusterChange, Effect> engine;
  private final int servers;
  private volatile long orphans;

  private ReassignmentBenchmark(int servers) {
    this.servers = servers;
    storage.inject(this::fateOf);
    var settings = BareLeader.SETTINGS;
    var runner =
        Runner.start(
            environment,
            storage,
            new ClusterDomain(),
            this::lead,
            settings.log(settings.advertised()));
    runner.whenActive().join();
    engine = runner.engine();
  }

  public static void main(String[] arguments) throws InterruptedException {
    var benchmark = new ReassignmentBenchmark(Integer.parseInt(arguments[0]));
    benchmark.createCluster();
    for (int rack = 0; rack < LOSSES; rack++) {
      Thread.sleep(ofSeconds(3));
      benchmark.lose(rack);
    }
  }

  private CoordinatorLeader lead(Engine<ClusterState, ClusterChange, Effect> core) {
    leader.complete(BareLeader.of(core, environment, this, storage, silence));
    return leader.join();
  }

  private void createCluster() throws InterruptedException {
    for (int i = 1; i <= servers; i++) {
      var id = new IncarnationId(i);
      var joined = new ClusterChange.ServerJoined("s" + i, "r" + i % RACKS, addressOf(i), i);
      storage.createLog(new StoragePath(StorageLayout.serverLog(i))).append(new byte[200 << 10]);
      var place = new CheckpointRef.Place(1, ByteString.copyFrom(new byte[84]), 0, 1, 0);
      var manifest = new ClusterChange.ManifestRecorded(id, place, List.of());
      engine.post(
          it -> List.of(joined, new ClusterChange.ServerReady(id), manifest).forEach(it::change));
    }
    List<RowKey> keys =
        IntStream.range(1, servers * SHARDS_EACH)
            .mapToObj(i -> ClusterScenario.key(HexFormat.of().toHexDigits(i)))
            .toList();
    Thread.sleep(ofSeconds(1));
    engine.post(it -> it.submit(new CreateTable("t", ClusterScenario.FAMILIES, keys)));
    awaitRest();
    for (int i = 1; i <= servers; i++) {
      var server = new IncarnationId(i);
      leader.join().membership.heartbeat(engine.transact(it -> addFiles(it, server)).join());
    }
  }

  /** Returns the server's report of its load. */
  private HeartbeatRequest addFiles(
      Transaction<ClusterState, ClusterChange, Effect> transaction, IncarnationId server) {
    var report = HeartbeatRequest.newBuilder().setIncarnation(server.value());
    for (ShardId id : List.copyOf(transaction.state().shardsOn(server))) {
      ShardState shard = transaction.state().shard(id);
      List<SortedFileRef> files =
          IntStream.rangeClosed(1, FILES_EACH)
              .mapToObj(i -> StorageLayout.sortedFile(shard.epoch().value(), i))
              .map(
                  it ->
                      new SortedFileRef(
                          it, 64 << 20, shard.range(), Locator.fromBytes(new byte[100])))
              .toList();
      transaction.change(new ClusterChange.FilesChanged(id, files, List.of(), 1, false));
      int rate = (int) (10 * environment.random().nextExponential());
      report
          .addLoadsBuilder()
          .setShardId(id.value())
          .setTableId(shard.table().value())
          .setRequestsPerSecond(rate)
          .setUnflushedBytes(rate * 500_000L);
    }
    return report.build();
  }

  private void lose(int rack) throws InterruptedException {
    Set<String> lost =
        IntStream.rangeClosed(1, servers)
            .filter(i -> i % RACKS == rack)
            .mapToObj(i -> addressOf(i).toString())
            .collect(Collectors.toSet());
    inherited.set(0);
    calls.set(0);
    bytesSent.set(0);
    orphans = engine.transact(it -> shardsAt(lost, it.state())).join();
    long coreBefore = coreCpuNanos();
    silence.publish(new SilentNodes(lost, Set.of(), Set.of(), Set.of()));
    Thread.sleep(SUSPECTED_FOR);
    long verdict = environment.nanos();
    silence.publish(new SilentNodes(lost, lost, Set.of(), Set.of()));
    awaitRest();
    System.out.printf(
        "%d orphans; ms after the verdict: prepared %.0f, fences begun %.0f, commands %.0f (%d calls, %d KB); core's CPU until all is done %d%n",
        inherited.get(),
        (lastPrepare.get() - verdict) / 1e6,
        (lastFenceBegun.get() - verdict) / 1e6,
        (lastCommand.get() - verdict) / 1e6,
        calls.get(),
        bytesSent.get() >> 10,
        (coreCpuNanos() - coreBefore) / 1_000_000);
  }

  private static long shardsAt(Set<String> addresses, ClusterState state) {
    return state.servers().latest().stream()
        .filter(it -> addresses.contains(it.address().toString()))
        .mapToLong(it -> state.shardsOn(it.incarnation()).size())
        .sum();
  }

  private long coreCpuNanos() {
    return engine
        .transact(_ -> ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime())
        .join();
  }

  private void awaitRest() throws InterruptedException {
    do {
      Thread.sleep(ofMillis(500));
    } while (engine.transact(it -> it.running() + it.queued()).join() > 0);
  }

  private Faults.Fate fateOf(Faults.Call call, String name) {
    boolean isFence = call == Faults.Call.FENCE && name.startsWith(StorageLayout.SERVER_LOGS);
    if (isFence) {
      lastFenceBegun.set(environment.nanos());
    }
    return new Faults.Fate.Succeed(ofMillis(isFence ? 20 : 1), Duration.ZERO);
  }

  @Override
  @SuppressWarnings("unchecked") // each kind of request has its own kind of reply
  public <Q, R> CompletableFuture<R> call(
      Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    int bytes = ((MessageLite) request).toByteArray().length;
    if (!(request instanceof AttendRequest) && inherited.get() < orphans) {
      calls.incrementAndGet();
      bytesSent.addAndGet(bytes);
    }
    return (CompletableFuture<R>) serve(request);
  }

  private CompletableFuture<Object> passOn(WaveRequest wave) {
    var server =
        new Notices.Recipient() {
          @Override
          @SuppressWarnings("unchecked") // each kind of request has its own kind of reply
          public <Q, R> CompletableFuture<R> call(MethodDescriptor<Q, R> method, Q request) {
            return (CompletableFuture<R>) serve(request);
          }
        };
    List<CompletableFuture<Answer>> answers =
        wave.getRecipientsList().stream()
            .flatMap(it -> it.getNoticesList().stream())
            .map(it -> Notices.deliver(Notices.whole(it, wave), server))
            .toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                WaveReply.newBuilder()
                    .addAllAnswers(answers.stream().map(CompletableFuture::join).toList())
                    .build());
  }

  private CompletableFuture<Object> serve(Object request) {
    return switch (request) {
      case WaveRequest wave -> passOn(wave);
      case SilenceReport _ -> answer(SilenceReportReply.getDefaultInstance(), 1);
      case CommandRequest commands -> obey(commands);
      case AttendRequest attend -> answer(AttendReply.getDefaultInstance(), attend.getWaitMillis());
      case PrepareRequest prepare -> {
        drafts.put(prepare.getDraft(), prepare.getOpensCount());
        lastPrepare.set(environment.nanos());
        yield answer(PrepareReply.newBuilder().setKeepsDraft(true).build(), 1);
      }
      default -> new CompletableFuture<>();
    };
  }

  private CompletableFuture<Object> obey(CommandRequest request) {
    int count = drafts.getOrDefault(request.getDraft(), request.getCommandsCount());
    if (request.getDeadLogsCount() > 0) {
      lastCommand.set(environment.nanos());
      inherited.addAndGet(count);
    }
    var done = CommandResult.newBuilder().setState(CommandResult.State.DONE).build();
    var results = Collections.nCopies(count, done);
    return answer(CommandReply.newBuilder().addAllResults(results).build(), 50);
  }

  private CompletableFuture<Object> answer(Object reply, int afterMillis) {
    var answer = new CompletableFuture<Object>();
    environment.after(ofMillis(afterMillis), () -> answer.complete(reply));
    return answer;
  }

  private static Address addressOf(int server) {
    return new Address("s" + server, 1);
  }

  @Override
  public VersionGate version() {
    return version;
  }

  @Override
  public Listener listen(Address address, Routes routes) {
    throw new UnsupportedOperationException("nobody calls the coordinator here");
  }

  @Override
  public void close() {}
}
