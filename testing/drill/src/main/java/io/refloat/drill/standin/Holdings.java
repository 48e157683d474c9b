package io.refloat.drill.standin;

import io.grpc.Status;
import io.refloat.protocol.control.Addressee;
import io.refloat.protocol.control.FileChange;
import io.refloat.protocol.control.ShardCommand;
import io.refloat.protocol.control.ShardLoad;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The shards of one incarnation of a stand-in. For any thread. */
public final class Holdings {
  private final long incarnation;
  private final StandInFiles habit;

  /** By epoch, and the one that has gone longest without a report first. */
  private final LinkedHashMap<Long, EmptyShard> shards = new LinkedHashMap<>();

  private long generation;
  private int inherited;
  private long lastInheritedMicros;

  Holdings(long incarnation, StandInFiles habit) {
    this.habit = habit;
    this.incarnation = incarnation;
  }

  /** 0 until the stand-in has joined. */
  public long incarnation() {
    return incarnation;
  }

  public synchronized int shardCount() {
    return shards.size();
  }

  /** How many shards with a bequest it has been told to open. */
  public synchronized int inherited() {
    return inherited;
  }

  /** When, by the wall clock, the last of those commands arrived. */
  public synchronized long lastInheritedMicros() {
    return lastInheritedMicros;
  }

  /** The files of its shards that no report is about to change. */
  public synchronized List<String> settledPaths() {
    return shards.values().stream().flatMap(shard -> shard.settledPaths().stream()).toList();
  }

  /** Each can tell its files later, even once it has been closed. */
  synchronized List<TableFiles.Shard> watch(Set<Long> ids) {
    return shards.values().stream()
        .filter(it -> ids.contains(it.id()))
        .map(it -> new TableFiles.Shard(it.range(), () -> pathsOf(it)))
        .toList();
  }

  private synchronized List<String> pathsOf(EmptyShard shard) {
    return shard.paths();
  }

  synchronized boolean hosts(long shard, long epoch) {
    EmptyShard hosted = shards.get(epoch);
    return hosted != null && hosted.id() == shard;
  }

  synchronized void admit(Addressee to) {
    if (to.getIncarnation() != incarnation || to.getGeneration() < generation) {
      throw Status.FAILED_PRECONDITION.asRuntimeException();
    }
    generation = to.getGeneration();
  }

  synchronized void obey(List<ShardCommand> commands, long nowMicros) {
    for (ShardCommand command : commands) {
      if (command.hasClose()) {
        shards.remove(command.getEpoch());
      } else if (command.hasOpen() && !shards.containsKey(command.getEpoch())) {
        shards.put(command.getEpoch(), new EmptyShard(command));
        if (command.getOpen().getBequestsCount() > 0) {
          inherited++;
          lastInheritedMicros = nowMicros;
        }
      }
    }
  }

  synchronized List<ShardLoad> loads() {
    return shards.values().stream().map(EmptyShard::load).toList();
  }

  /** A report for each shard that the commands flush or close. */
  synchronized List<FileChange> flushesFor(List<ShardCommand> commands) {
    return commands.stream()
        .filter(command -> command.hasFlush() || command.hasClose())
        .map(command -> shards.get(command.getEpoch()))
        .filter(Objects::nonNull)
        .flatMap(shard -> shard.nextReport(1, habit).stream())
        .toList();
  }

  synchronized List<FileChange> nextReports(int most, int files) {
    var changes = new ArrayList<FileChange>();
    for (int left = Math.min(most, shards.size()); left > 0; left--) {
      Map.Entry<Long, EmptyShard> next = shards.firstEntry();
      shards.putLast(next.getKey(), next.getValue());
      next.getValue().nextReport(files, habit).ifPresent(changes::add);
    }
    return changes;
  }

  synchronized void reported(List<FileChange> changes) {
    for (FileChange change : changes) {
      EmptyShard shard = shards.get(change.getEpoch());
      if (shard != null) {
        shard.reported();
      }
    }
  }
}
