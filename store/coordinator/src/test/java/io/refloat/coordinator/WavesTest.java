package io.refloat.coordinator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.StateWire;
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
import io.refloat.environment.SilenceFeed;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.Timeouts;
import io.refloat.environment.VersionGate;
import io.refloat.procedure.Engine;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.runner.Runner;
import io.refloat.protocol.Address;
import io.refloat.protocol.DraftedOpens;
import io.refloat.protocol.Network;
import io.refloat.protocol.OpenSources;
import io.refloat.protocol.Routes;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.AttendReply;
import io.refloat.protocol.control.AttendRequest;
import io.refloat.protocol.control.CommandReply;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.CommandResult;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.protocol.probes.SilenceReports;
import io.refloat.protocol.wave.WaveRequest;
import io.refloat.protocol.waves.WaveService;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.Locator;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the loss of a rack costs the coordinator in calls and bytes, and what a bad relay costs. */
class WavesTest {
  private static final int RACKS = 15;
  private static final int SERVERS = 8 * RACKS;
  private static final int SHARDS_EACH = 112;
  private static final int FILES_EACH = 8;
  private static final int ORPHANS = SHARDS_EACH * SERVERS / RACKS;
  private static final int ENTRIES = 3;
  private static final Address FIRST_RELAY = new Address("s1", 1);

  @Test
  void aLostRackCostsAFewCallsForEachRackAndFewBytesForEachFile() {
    run(
        cluster -> {
          assertThat(cluster.loseRack(() -> {})).isLessThan(ofMillis(60));
          assertThat(cluster.calls).isLessThanOrEqualTo(4 * RACKS);
          assertThat(cluster.bytes).isLessThan(120 * ORPHANS);
        });
  }

  /** With the log trimmed up to its checkpoint, or beyond that after some flushes. */
  @ParameterizedTest
  @ValueSource(ints = {ENTRIES, 1})
  void soDoesOneWhoseLogsHaveNoEntryLeft(int tailEntry) {
    run(
        cluster -> {
          cluster.checkpointAt(2, tailEntry);
          cluster.logs.forEach(it -> it.trim(ENTRIES));
          assertThat(cluster.loseRack(() -> {})).isLessThan(ofMillis(60));
          assertThat(cluster.calls).isLessThanOrEqualTo(4 * RACKS);
        });
  }

  @Test
  void aRelayThatFallsSilentAtTheVerdictCostsOneMoreCallAndAMoment() {
    run(
        cluster -> {
          Duration blackout = cluster.loseRack(() -> cluster.losesWavesTo = FIRST_RELAY::equals);
          assertThat(blackout).isBetween(ofMillis(100), ofMillis(200));
          assertThat(cluster.calls).isLessThanOrEqualTo(4 * RACKS);
        });
  }

  @Test
  void ifNoWaveArrivesTheHeirsAreCalledDirectly() {
    run(
        cluster -> {
          cluster.losesWavesTo = _ -> true;
          assertThat(cluster.loseRack(() -> {})).isLessThan(ofMillis(2_500));
        });
  }

  @Test
  void serversThatAreAllSlowAreNotCalledAgainForThat() {
    run(
        cluster -> {
          cluster.answersAfter = ofMillis(300);
          assertThat(cluster.loseRack(() -> {})).isLessThan(ofMillis(60));
          assertThat(cluster.calls).isLessThanOrEqualTo(4 * RACKS);
        });
  }

  private interface Script {
    void run(Cluster cluster) throws Exception;
  }

  private static void run(Script script) {
    Simulation.run(1, simulation -> script.run(new Cluster(simulation)));
  }

  /** A real coordinator's term, among servers that only remember what they were told to open. */
  private static final class Cluster {
    final List<LogWriter> logs = new ArrayList<>();
    Predicate<Address> losesWavesTo = _ -> false;
    Duration answersAfter = Duration.ZERO;
    int calls;
    int bytes;
    private final Simulation simulation;
    private final SimulatedNode node;
    private final SilenceFeed silence = new SilenceFeed();
    private final List<SilenceFeed> heard = new ArrayList<>();
    private final Map<Long, ShardCommand> inherited = new HashMap<>();
    private final Engine<ClusterState, ClusterChange, Effect> engine;

    Cluster(Simulation simulation) throws Exception {
      this.simulation = simulation;
      node = simulation.node("c");
      var storage = new MemoryStorage(node);
      storage.inject(
          (call, _) ->
              new Faults.Fate.Succeed(ofMillis(call == Faults.Call.FENCE ? 20 : 1), Duration.ZERO));
      var settings = BareLeader.SETTINGS;
      Runner<ClusterState, ClusterChange, Effect> runner =
          Runner.start(
              node,
              storage,
              new ClusterDomain(),
              core -> BareLeader.of(core, node, new CountingNetwork(), storage, silence),
              settings.log(settings.advertised()));
      engine = runner.whenActive().get();
      for (int i = 1; i <= SERVERS; i++) {
        addServer(i, storage);
      }
      createTable();
      checkpointAt(1, 1);
    }

    /** Returns the time from the verdict until the last heir was told. */
    Duration loseRack(Runnable atVerdict) throws Exception {
      Set<String> lost =
          IntStream.rangeClosed(1, SERVERS)
              .filter(i -> i % RACKS == 0)
              .mapToObj(i -> addressOf(i).toString())
              .collect(Collectors.toSet());
      lost.forEach(it -> simulation.links().isolate(Address.parse(it).host()));
      calls = 0;
      bytes = 0;
      silence.publish(new SilentNodes(lost, Set.of(), Set.of("r0"), Set.of()));
      simulation.driver().sleep(ofMillis(100));
      atVerdict.run();
      Duration verdict = simulation.elapsed();
      silence.publish(new SilentNodes(lost, lost, Set.of("r0"), Set.of("r0")));
      while (inherited.size() < ORPHANS && simulation.elapsed().minus(verdict).toSeconds() < 5) {
        simulation.driver().sleep(ofMillis(1));
      }
      Duration blackout = simulation.elapsed().minus(verdict);
      simulation.driver().sleep(ofSeconds(1));
      assertThat(heard.stream().filter(it -> it.current().lost().equals(lost)))
          .hasSize(SERVERS - lost.size());
      transact(this::checkThatHeirsHaveWhatTheStateSays);
      return blackout;
    }

    private void checkThatHeirsHaveWhatTheStateSays(
        Transaction<ClusterState, ClusterChange, Effect> transaction) {
      assertThat(transaction.state().shards()).allMatch(ShardState::isSettled);
      assertThat(inherited).hasSize(ORPHANS);
      inherited.forEach(
          (id, command) -> {
            ShardState shard = transaction.state().shard(new ShardId(id));
            assertThat(command.getEpoch()).isEqualTo(shard.epoch().value());
            assertThat(OpenSources.fingerprint(command.getOpen()))
                .isEqualTo(OpenSources.fingerprint(StateWire.open(shard)));
          });
    }

    void checkpointAt(long file, long tailEntry) throws Exception {
      var place = new CheckpointRef.Place(file, ByteString.EMPTY, 0, 1, tailEntry);
      for (int i = 1; i <= SERVERS; i++) {
        var recorded = new ClusterChange.ManifestRecorded(new IncarnationId(i), place, List.of());
        engine.post(it -> it.change(recorded));
      }
      transact(_ -> {});
    }

    private void addServer(int number, MemoryStorage storage) throws Exception {
      SimulatedNode server = simulation.node("s" + number);
      var drafts = new DraftedOpens(server, Timeouts.DEFAULT);
      var feed = new SilenceFeed();
      Routes routes =
          new Routes()
              .add(HostingGrpc.getPrepareMethod(), it -> answer(server, drafts.keep(it)))
              .add(HostingGrpc.getCommandMethod(), it -> answer(server, obey(drafts.expand(it))))
              .addBlocking(
                  HostingGrpc.getAttendMethod(),
                  server,
                  it -> {
                    server.sleep(ofMillis(it.getWaitMillis()));
                    return AttendReply.getDefaultInstance();
                  });
      new SilenceReports(feed, server, Timeouts.DEFAULT).addTo(routes);
      WaveService.addTo(routes, server.network(), server, Timeouts.DEFAULT);
      server.network().listen(addressOf(number), routes);
      heard.add(feed);
      logs.add(storage.createLog(new StoragePath(StorageLayout.serverLog(number))));
      IntStream.range(0, ENTRIES).forEach(_ -> logs.getLast().append(new byte[100]));
      String rack = "r" + number % RACKS;
      transact(
          it -> {
            it.change(new ClusterChange.ServerJoined("s" + number, rack, addressOf(number), 1));
            it.change(new ClusterChange.ServerReady(new IncarnationId(number)));
          });
    }

    private <R> CompletableFuture<R> answer(SimulatedNode server, R reply) {
      var answer = new CompletableFuture<R>();
      server.after(answersAfter, () -> answer.complete(reply));
      return answer;
    }

    private CommandReply obey(CommandRequest request) {
      var reply = CommandReply.newBuilder();
      for (ShardCommand command : request.getCommandsList()) {
        if (command.getOpen().getBequestsCount() > 0) {
          inherited.put(command.getShardId(), command);
        }
        reply.addResultsBuilder().setState(CommandResult.State.DONE);
      }
      return reply.build();
    }

    private void createTable() throws Exception {
      List<RowKey> keys =
          IntStream.range(1, SERVERS * SHARDS_EACH)
              .mapToObj(i -> ClusterScenario.key(HexFormat.of().toHexDigits(i)))
              .toList();
      simulation.driver().sleep(ofMillis(200));
      transact(it -> it.submit(new CreateTable("t", ClusterScenario.FAMILIES, keys)));
      simulation.driver().sleep(ofSeconds(1));
      transact(it -> List.copyOf(it.state().shards()).forEach(shard -> addFiles(it, shard)));
    }

    private static void addFiles(
        Transaction<ClusterState, ClusterChange, Effect> transaction, ShardState shard) {
      Locator locator = Locator.fromBytes(new byte[84]);
      List<SortedFileRef> files =
          IntStream.rangeClosed(1, FILES_EACH)
              .mapToObj(i -> StorageLayout.sortedFile(shard.epoch().value(), i))
              .map(it -> new SortedFileRef(it, 47 << 20, shard.range(), locator))
              .toList();
      transaction.change(new ClusterChange.FilesChanged(shard.id(), files, List.of(), 1, false));
    }

    private void transact(Consumer<Transaction<ClusterState, ClusterChange, Effect>> work)
        throws Exception {
      engine
          .transact(
              it -> {
                work.accept(it);
                return true;
              })
          .get();
    }

    private static Address addressOf(int server) {
      return new Address("s" + server, 1);
    }

    private final class CountingNetwork implements Network {
      private final Network network = node.network();

      @Override
      public VersionGate version() {
        return network.version();
      }

      @Override
      public Listener listen(Address address, Routes routes) {
        return network.listen(address, routes);
      }

      @Override
      public void close() {}

      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        if (!(request instanceof AttendRequest)) {
          calls++;
          bytes += ((MessageLite) request).getSerializedSize();
        }
        return request instanceof WaveRequest && losesWavesTo.test(to)
            ? new CompletableFuture<>()
            : network.call(to, method, request, timeout);
      }
    }
  }
}
