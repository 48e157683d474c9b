package io.refloat.coordinator.world;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FencedWalState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ShardContents;
import io.refloat.coordinator.state.UnflushedWalRef;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.RecordFilesReply;
import io.refloat.protocol.control.RecordFilesRequest;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.protocol.control.Stretch;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.InlineSpans;
import io.refloat.storage.Locator;
import io.refloat.storage.StorageSpace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** All that is outside the coordinator, and what has gone wrong there. For one thread at a time. */
public final class World {
  /** What a fence says that each entry of a server's log takes. */
  public int logEntryBytes = 1 << 20;

  /** Commands at which every server says that it is working, and does nothing. */
  public Predicate<ShardCommand> stalling = _ -> false;

  /** What storage says of its room. Nothing is refused for it. */
  public StorageSpace space = StorageSpace.AMPLE;

  /** The table whose edits a table must have: its own, unless it was made of a snapshot. */
  public LongUnaryOperator originOf = table -> table;

  /** Rows that an operation may have deleted, so that a shard which opens need not have them. */
  public Predicate<RowKey> mayBeDeleted = _ -> false;

  /** One acknowledged write. */
  public record Edit(long table, RowKey row, long epoch, long counter) {
    boolean isIn(long otherTable, RowKeyRange range) {
      return table == otherTable
          && row.compareTo(range.start()) >= 0
          && (range.end().isUnbounded() || row.compareTo(range.end()) < 0);
    }
  }

  /** The files and logs of servers, by path. */
  final TreeMap<String, List<Edit>> stored = new TreeMap<>();

  final Map<ByteString, List<Edit>> handedOver = new HashMap<>();
  final Map<String, Long> fencedAt = new HashMap<>();
  final List<Edit> acknowledged = new ArrayList<>();
  final List<StandIn> servers = new ArrayList<>();
  final RandomGenerator random;
  private final LongSupplier clock;
  private final List<String> violations = new ArrayList<>();

  public World(LongSupplier clock, RandomGenerator random) {
    this.clock = clock;
    this.random = random;
  }

  /** A server that has just been given an incarnation, and has created its log. */
  public StandIn join(
      long incarnation, Function<RecordFilesRequest, CompletableFuture<RecordFilesReply>> record) {
    var server = new StandIn(this, incarnation, record);
    stored.putIfAbsent(server.log, new ArrayList<>());
    servers.add(server);
    return server;
  }

  /** The paths of all files and logs of servers. */
  public Set<String> paths() {
    return Collections.unmodifiableSet(stored.keySet());
  }

  /** Leaves a file that no record names, as a writer does that dies before reporting it. */
  public void litter(String path) {
    stored.put(path, List.of());
  }

  /** Gives a server's log entries that no shard wants. */
  public void fillLog(long incarnation, int entries) {
    var filler = new Edit(0, RowKey.UNBOUNDED, 0, 0);
    stored.put(StorageLayout.serverLog(incarnation), Collections.nCopies(entries, filler));
  }

  public List<Edit> acknowledgedEdits() {
    return List.copyOf(acknowledged);
  }

  /** The edits that the references lead to. */
  public Stream<Edit> editsIn(ShardContents contents, ClusterState state) {
    Stream<Edit> filed =
        contents.files().stream()
            .filter(file -> !file.cleared())
            .flatMap(
                file -> read(file.path()).stream().filter(it -> it.isIn(it.table(), file.range())));
    return Stream.concat(
        filed,
        contents.bequests().stream().filter(it -> !it.cleared()).flatMap(it -> editsOf(it, state)));
  }

  /** Empty for a stretch of a log. */
  Optional<List<Edit>> handedOverIn(Stretch stretch) {
    var span = new Span(0, 1, 0, Locator.fromBytes(stretch.getLocator().toByteArray()));
    return InlineSpans.entryOf(span).map(ByteString::copyFrom).map(handedOver::get);
  }

  Optional<List<Edit>> checkpointedAs(long id) {
    return Optional.of(id)
        .filter(StorageLayout::isClosingCheckpoint)
        .map(it -> read(StorageLayout.aheadFile(it, 1)));
  }

  private Stream<Edit> editsOf(UnflushedWalRef log, ClusterState state) {
    return state
        .deadLog(log.server())
        .filter(FencedWalState::isInline)
        .flatMap(it -> handedOverIn(StateWire.deadLog(it, List.of()).getTail(0)))
        .or(() -> checkpointedAs(log.server().value()))
        .orElseGet(() -> read(log.log()))
        .stream()
        .filter(it -> it.epoch() == log.epoch().value() && it.counter() > log.flushedThrough())
        .filter(it -> it.isIn(it.table(), log.range()));
  }

  public int acknowledgedWrites() {
    return acknowledged.size();
  }

  /** How many shards are being served by servers that can still log. */
  public long shardsServed() {
    return servers.stream().filter(StandIn::canLog).mapToLong(StandIn::shardsServed).sum();
  }

  /** Throws if anything has ever gone wrong. */
  public void check() {
    assertThat(violations).isEmpty();
  }

  long now() {
    return clock.getAsLong();
  }

  void expect(boolean holds, String violation) {
    if (!holds) {
      violations.add(violation);
    }
  }

  List<Edit> read(String path) {
    expect(stored.containsKey(path), path + " was deleted while it was needed");
    return stored.getOrDefault(path, List.of());
  }
}
