package io.refloat.coordinator.gc;

import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.StorageLayout;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files that the state names as garbage, a round at a time, and records that it has.
 */
public final class GarbageCollector {
  private static final Logger log = LoggerFactory.getLogger(GarbageCollector.class);
  private static final int LANES = 8;
  private static final int FILES_PER_LANE = 128;
  static final Duration PAUSE = Duration.ofSeconds(1);

  private final Term term;
  private final Function<ClusterState, Predicate<String>> spared;
  private int lanesRunning;
  private int deletedInRound;

  /** {@code spared} tells the garbage to which a record may yet refer again. */
  public GarbageCollector(Term term, Function<ClusterState, Predicate<String>> spared) {
    this.spared = spared;
    this.term = term;
  }

  /** Collects for the rest of the term. */
  public void collect(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    List<String> round =
        transaction.state().files().garbage().stream()
            .filter(spared.apply(transaction.state()).negate())
            .limit(LANES * FILES_PER_LANE)
            .toList();
    if (round.isEmpty()) {
      transaction.after(PAUSE, this::collect);
      return;
    }
    deletedInRound = 0;
    int each = Math.ceilDiv(round.size(), LANES);
    for (int from = 0; from < round.size(); from += each) {
      List<String> lane = round.subList(from, Math.min(from + each, round.size()));
      lanesRunning++;
      transaction.send(
          new Effect.Start(() -> term.inBackground("delete", () -> delete(lane), this::deleted)));
    }
  }

  /** A log may be beyond reach for long, and must not keep files from being counted as deleted. */
  private List<String> delete(List<String> paths) {
    List<String> files = paths.stream().filter(GarbageCollector::isSortedFile).toList();
    var deleted = new ArrayList<String>();
    try {
      term.storage().deleteAll(files.stream().map(StoragePath::new).toList());
      deleted.addAll(files);
      for (String path : paths.stream().filter(it -> !isSortedFile(it)).toList()) {
        term.storage().delete(new StoragePath(path));
        deleted.add(path);
      }
    } catch (StorageException e) {
      log.warn("Cannot delete {} files yet: {}", paths.size() - deleted.size(), e.getMessage());
    }
    return deleted;
  }

  private static boolean isSortedFile(String path) {
    return path.startsWith(StorageLayout.SORTED_FILES);
  }

  private void deleted(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      CallResult<List<String>> answer) {
    if (answer instanceof CallResult.Replied(List<String> paths) && !paths.isEmpty()) {
      deletedInRound += paths.size();
      transaction.change(new ClusterChange.GarbageDeleted(paths));
    }
    if (--lanesRunning == 0) {
      boolean behind = deletedInRound == LANES * FILES_PER_LANE;
      transaction.after(behind ? Duration.ZERO : PAUSE, this::collect);
    }
  }
}
