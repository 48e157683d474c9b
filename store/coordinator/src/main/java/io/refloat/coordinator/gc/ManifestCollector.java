package io.refloat.coordinator.gc;

import com.google.common.collect.Comparators;
import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.snapshots.ManifestFiles;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterImage;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.SnapshotManifest;
import io.refloat.procedure.Transaction;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets go of the files of deleted snapshots, by one {@link OrphanSearch} after another. It only
 * records what that finds, which a deposed coordinator cannot do.
 */
public final class ManifestCollector {
  private static final Logger log = LoggerFactory.getLogger(ManifestCollector.class);
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(5);
  private static final Duration LONGEST_REST = Duration.ofSeconds(30);
  private static final Duration PATIENCE_WITH_DISCARDED = Duration.ofMinutes(10);
  private static final int FILES_PER_RECORD = 8_192;

  private final Term term;
  private long beganNanos;

  /** When each discarded manifest first failed, since the last search that got through. */
  private final Map<SnapshotManifest, Long> failedNanos = new HashMap<>();

  public ManifestCollector(Term term) {
    this.term = term;
  }

  /** Collects for the rest of the term. */
  public void collect(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    if (transaction.state().snapshots().discarded().isEmpty()) {
      transaction.after(PAUSE, this::collect);
      return;
    }
    beganNanos = term.nanos();
    ClusterImage image = transaction.state().image();
    var search = new OrphanSearch(new ManifestFiles(term.storage()));
    inBackground(search, () -> search.begin(image));
  }

  /** Snapshots are stored all the while, and a new manifest may name what seemed an orphan. */
  private void conclude(
      Transaction<ClusterState, ClusterChange, Effect> transaction, OrphanSearch search) {
    List<SnapshotManifest> unread =
        transaction.state().snapshots().manifests().filter(it -> !search.hasRead(it)).toList();
    if (!unread.isEmpty()) {
      inBackground(search, () -> search.subtract(unread));
      return;
    }
    for (int files = 0; files < FILES_PER_RECORD && !search.isOver(); ) {
      ClusterChange.ManifestForgotten next = search.takeNext();
      transaction.change(next);
      files += 1 + next.orphans().size();
    }
    if (search.isOver()) {
      failedNanos.clear();
      rest(transaction, PAUSE);
    } else {
      term.engine().post(it -> conclude(it, search));
    }
  }

  private void inBackground(OrphanSearch search, Runnable work) {
    term.inBackground(
        "search-orphans",
        () -> {
          work.run();
          return search;
        },
        (transaction, answer) -> {
          switch (answer) {
            case CallResult.Replied(OrphanSearch further) -> conclude(transaction, further);
            case CallResult.Failed(Throwable cause) -> failed(transaction, cause);
          }
        });
  }

  /**
   * The files of a discarded manifest that is lost, or stays out of reach, are left to the sweep.
   */
  private void failed(
      Transaction<ClusterState, ClusterChange, Effect> transaction, Throwable cause) {
    if (cause instanceof OrphanSearch.UnreadableException it
        && transaction.state().snapshots().discarded().contains(it.manifest)
        && (it.isLost || hasFailedForLong(it.manifest))) {
      log.warn("Only the sweep can free the files of a deleted snapshot: {}", it.getMessage());
      transaction.change(new ClusterChange.ManifestForgotten(it.manifest, List.of()));
      rest(transaction, PAUSE);
    } else {
      log.warn("The files of deleted snapshots must stay for now: {}", cause.toString());
      rest(transaction, PAUSE_AFTER_FAILURE);
    }
  }

  private boolean hasFailedForLong(SnapshotManifest manifest) {
    long since = failedNanos.computeIfAbsent(manifest, _ -> term.nanos());
    return term.nanos() - since >= PATIENCE_WITH_DISCARDED.toNanos();
  }

  /** For as long as the search took, so that searches leave half of a processor free. */
  private void rest(Transaction<ClusterState, ClusterChange, Effect> transaction, Duration least) {
    Duration taken = Duration.ofNanos(term.nanos() - beganNanos);
    transaction.after(Comparators.max(least, Comparators.min(taken, LONGEST_REST)), this::collect);
  }
}
