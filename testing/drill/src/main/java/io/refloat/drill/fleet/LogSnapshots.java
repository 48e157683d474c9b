package io.refloat.drill.fleet;

import io.refloat.procedure.log.ProcedureLogPaths;
import io.refloat.procedure.runner.RunnerSettings;
import io.refloat.storage.SharedStorage;
import java.util.List;
import java.util.TreeSet;

/** Counts the snapshots of the procedure log that appear from now on. For one thread. */
final class LogSnapshots {
  private final ProcedureLogPaths layout = RunnerSettings.named("any").layout();
  private final SharedStorage storage;
  private final TreeSet<Long> seen = new TreeSet<>();
  private final int before;

  LogSnapshots(SharedStorage storage) {
    this.storage = storage;
    seen.addAll(layout.snapshots(storage));
    before = seen.size();
  }

  /** Only the last two are kept, so it has to be asked more often than they come. */
  int count() {
    seen.addAll(layout.snapshots(storage));
    return seen.size() - before;
  }

  /** 0 if there is none. */
  long bytesOfLatest() {
    List<Long> indexes = layout.snapshots(storage);
    return indexes.isEmpty() ? 0 : storage.openFile(layout.snapshot(indexes.getLast())).length();
  }
}
