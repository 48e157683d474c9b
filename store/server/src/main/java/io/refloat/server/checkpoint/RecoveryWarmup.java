package io.refloat.server.checkpoint;

import io.refloat.server.checkpoint.CheckpointWriter.Written;
import io.refloat.server.manifest.CheckpointManifest.Listing;
import io.refloat.server.manifest.CheckpointReader;
import io.refloat.shard.model.CheckpointedRun;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.Epoch;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads some of a server's own runs as an heir would. A server that has only taken writes has never
 * run that code, nor have the file nodes, and all would compile it at once in a blackout.
 */
final class RecoveryWarmup {
  private static final Logger log = LoggerFactory.getLogger(RecoveryWarmup.class);

  /** After so many, what a recovery reads with has been compiled. Each costs a call. */
  private static final int RUNS = 300;

  private static final long MOST_BYTES = 2 << 20;

  private final AtomicInteger runsLeft = new AtomicInteger(RUNS);

  boolean isDone() {
    return runsLeft.get() <= 0;
  }

  /** Blocks. Nothing depends on it, and a later round may have let the files go meanwhile. */
  void sample(SharedStorage storage, long incarnation, Written round) {
    var manifest = new CheckpointReader(storage, incarnation, round.place());
    var runs = new ArrayList<CheckpointedRun>();
    long bytes = 0;
    try {
      for (Map.Entry<Epoch, Listing> shard : round.manifest().epochs().entrySet()) {
        Listing listing = shard.getValue();
        bytes += listing.runs().stream().mapToLong(run -> run.outline().tailBytes()).sum();
        if (runs.size() >= runsLeft.get() || bytes > MOST_BYTES) {
          break;
        }
        runs.addAll(manifest.runsOf(shard.getKey(), listing.flushedThrough()));
      }
      runsLeft.addAndGet(-runs.size());
      long read = runs.stream().mapToLong(run -> run.tail().get().remaining()).sum();
      log.debug("Read back {} bytes of {} runs", read, runs.size());
    } catch (StorageException | CorruptDataException e) {
      log.debug("Could not read back what was split ahead: {}", e.getMessage());
    }
  }
}
