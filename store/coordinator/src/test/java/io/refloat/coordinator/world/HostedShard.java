package io.refloat.coordinator.world;

import com.google.protobuf.ByteString;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.world.World.Edit;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.control.Bequest;
import io.refloat.protocol.control.Close;
import io.refloat.protocol.control.ClosingCheckpoint;
import io.refloat.protocol.control.DeadLog;
import io.refloat.protocol.control.FileChange;
import io.refloat.protocol.control.Open;
import io.refloat.protocol.control.RecordFilesRequest;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.protocol.control.SortedFile;
import io.refloat.protocol.control.Stretch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One epoch of one shard on a {@link StandIn}. */
final class HostedShard {
  private static final int COMPACT_AT_FILES = 3;

  final long table;
  final RowKeyRange range;
  private final World world;
  private final StandIn server;
  private final ShardCommand opening;

  private final List<SortedFile> files;
  private final List<Edit> unflushed = new ArrayList<>();
  private final Set<Long> flushRequests = new HashSet<>();
  private boolean serving;
  private long counter;
  private long changes;
  private @Nullable RecordFilesRequest unrecorded;

  HostedShard(World world, StandIn server, ShardCommand opening, List<DeadLog> deadLogs) {
    this.world = world;
    this.server = server;
    this.opening = opening;
    Open open = opening.getOpen();
    table = open.getTableId();
    range = StateWire.range(open.getRange());

    files = new ArrayList<>(open.getFilesList());
    files.removeIf(SortedFile::getCleared);
    for (Bequest bequest : open.getBequestsList()) {
      deadLogs.stream()
          .filter(log -> log.getIncarnation() == bequest.getDeadIncarnation())
          .forEach(log -> inherit(bequest, log));
    }
  }

  private void inherit(Bequest bequest, DeadLog log) {
    String path = StorageLayout.serverLog(log.getIncarnation());

    RowKeyRange bounds = bequest.hasRange() ? StateWire.range(bequest.getRange()) : range;
    Stream.concat(
            world.checkpointedAs(log.getIncarnation()).stream().flatMap(List::stream),
            log.getTailList().stream().flatMap(stretch -> editsIn(stretch, path)))
        .filter(edit -> edit.epoch() == bequest.getEpoch() && edit.isIn(origin(), bounds))
        .filter(edit -> edit.counter() > bequest.getFlushedThrough())
        .forEach(unflushed::add);
  }

  private Stream<Edit> editsIn(Stretch stretch, String log) {
    Optional<List<Edit>> handedOver = world.handedOverIn(stretch);
    if (handedOver.isPresent()) {
      return handedOver.get().stream();
    }
    world.expect(world.fencedAt.containsKey(log), "a live log is being inherited");
    return world.read(log).stream().limit(stretch.getEndEntry()).skip(stretch.getFirstEntry());
  }

  private long origin() {
    return world.originOf.applyAsLong(table);
  }

  boolean isServing() {
    return serving;
  }

  /** Once it serves, it must be alone and have every edit once. */
  boolean serve() {
    if (!serving && server.canLog()) {
      world.expect(
          world.servers.stream().noneMatch(other -> other.mayAnswerFor(table, range)),
          "two servers answer for " + range);
      Predicate<Edit> counts = edit -> !world.mayBeDeleted.test(edit.row());
      var expected =
          world.acknowledged.stream()
              .filter(counts.and(edit -> edit.isIn(origin(), range)))
              .toList();
      List<Edit> found = Stream.concat(inFiles(), unflushed.stream()).filter(counts).toList();
      world.expect(
          found.size() == expected.size() && new HashSet<>(found).containsAll(expected),
          range + " has " + found.size() + " edits, but " + expected.size() + " were acknowledged");
      serving = true;
    }
    return serving;
  }

  /** Writes to a random row, unless that is not its own. */
  void write() {
    var row = Arrays.copyOf(range.start().bytes(), 2);
    row[world.random.nextInt(2)] += (byte) world.random.nextInt(26);
    var edit = new Edit(table, new RowKey(row), opening.getEpoch(), counter + 1);
    if (serving && server.canLog() && edit.isIn(table, range)) {
      counter++;
      world.read(server.log).add(edit);
      world.acknowledged.add(edit);
      unflushed.add(edit);
    }
  }

  boolean flush(long request) {
    if (isRecorded() && flushRequests.add(request)) {
      beginFlush();
    }
    return isRecorded() && flushRequests.contains(request);
  }

  /** Edits that it only replayed are left in their bequests, as the contract allows. */
  boolean close(Close order) {
    serving = false;
    if (order.getDiscard()) {
      world.acknowledged.removeIf(edit -> edit.isIn(table, range));
      return true;
    }
    if (isRecorded() && unflushed.stream().anyMatch(edit -> edit.epoch() == opening.getEpoch())) {
      if (order.getMayCheckpoint() && opening.getEpoch() % 2 == 0) {
        beginCheckpoint();
      } else if (order.getMayHandOver()) {
        beginHandover();
      } else {
        beginFlush();
      }
    }
    return isRecorded();
  }

  /** The world keeps the edits, under a name that stands for their bytes. */
  private void beginHandover() {
    var name = ByteString.copyFromUtf8("the last edits of " + opening.getEpoch());
    world.handedOver.put(name, List.copyOf(unflushed));
    unflushed.clear();
    unrecorded =
        requestOf(
            FileChange.newBuilder()
                .setShardId(opening.getShardId())
                .setEpoch(opening.getEpoch())
                .setLastEdits(name));
  }

  private void beginCheckpoint() {
    long id = StorageLayout.closingCheckpoint(server.incarnation, opening.getEpoch()).orElseThrow();
    world.stored.put(StorageLayout.aheadFile(id, 1), List.copyOf(unflushed));
    unflushed.clear();
    var closing = ClosingCheckpoint.newBuilder().setId(id);
    closing.getManifestBuilder().setFile(1);
    closing.addPartsBuilder().setShardId(opening.getShardId()).setEpoch(opening.getEpoch());
    unrecorded = RecordFilesRequest.newBuilder().setClosing(closing).build();
  }

  private static RecordFilesRequest requestOf(FileChange.Builder change) {
    return RecordFilesRequest.newBuilder().addChanges(change).build();
  }

  private void beginFlush() {
    var change =
        FileChange.newBuilder()
            .setShardId(opening.getShardId())
            .setEpoch(opening.getEpoch())
            .setNumber(++changes)
            .setFlushedThrough(counter)
            .setInheritanceFlushed(true);
    var edits = new ArrayList<>(unflushed);
    unflushed.clear();
    if (files.size() >= COMPACT_AT_FILES) {
      inFiles().forEach(edits::add);
      change.addAllRemoved(files);
      files.clear();
    }
    String path = StorageLayout.sortedFile(opening.getEpoch(), changes);
    world.stored.put(path, edits);
    files.add(SortedFile.newBuilder().setPath(path).setRange(StateWire.range(range)).build());
    unrecorded = requestOf(change.addAdded(files.getLast()));
  }

  /** Reports its latest change once more, if that has not been recorded. */
  private boolean isRecorded() {
    RecordFilesRequest sent = unrecorded;
    if (sent != null) {
      server.report(sent, () -> unrecorded = Objects.equals(sent, unrecorded) ? null : unrecorded);
    }
    return unrecorded == null;
  }

  private Stream<Edit> inFiles() {
    return files.stream()
        .flatMap(
            file ->
                world.read(file.getPath()).stream()
                    .filter(edit -> edit.isIn(origin(), StateWire.range(file.getRange()))));
  }
}
