package io.refloat.coordinator.gc;

import com.google.common.collect.Comparators;
import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.snapshots.ManifestFiles;
import io.refloat.coordinator.snapshots.ManifestNumber;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterImage;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.StorageLayout;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Now and then looks through shared storage for {@link UnreferencedFiles}, such as the flush of a
 * server that died before reporting it. It only records what it finds, which a deposed coordinator
 * cannot do.
 */
public final class UnreferencedFileScan {
  private static final Logger log = LoggerFactory.getLogger(UnreferencedFileScan.class);
  private static final Duration INTERVAL = Duration.ofMinutes(5);

  /** The engine's clock may stand still just before a sweep is due. */
  private static final Duration LEAST_REST = Duration.ofMinutes(1);

  private static final int PAGE = 4096;
  private static final int MOST_PER_SWEEP = 100_000;

  /** A sweep reads every manifest, and lists every file that those keep. */
  private static final Duration REST_PER_MANIFEST = Duration.ofMillis(100);

  private final Term term;
  private final Supplier<ManifestNumber> settled;
  private final Predicate<ClusterState> mayAdopt;

  /** While {@code mayAdopt} holds, an epoch that seems to be over may yet become current. */
  public UnreferencedFileScan(
      Term term, Supplier<ManifestNumber> settled, Predicate<ClusterState> mayAdopt) {
    this.mayAdopt = mayAdopt;
    this.settled = settled;
    this.term = term;
  }

  /** Sweeps now and then, by the clock that runs on from term to term, so short terms sweep too. */
  public void schedule(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    schedule(transaction, Duration.ZERO);
  }

  private void schedule(
      Transaction<ClusterState, ClusterChange, Effect> transaction, Duration least) {
    long sinceLastDue = transaction.clock().toNanos() % INTERVAL.toNanos();
    transaction.after(Comparators.max(least, INTERVAL.minusNanos(sinceLastDue)), this::sweepAll);
  }

  private void sweepAll(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    if (mayAdopt.test(transaction.state())) {
      transaction.after(GarbageCollector.PAUSE, this::sweepAll);
      return;
    }
    long manifests = transaction.state().snapshots().manifests().count();
    Duration rest = Comparators.max(LEAST_REST, REST_PER_MANIFEST.multipliedBy(manifests));
    sweep(transaction, StorageLayout.FOLDERS, done -> schedule(done, rest));
  }

  /** Sweeps the files of one epoch at once. */
  public void sweep(
      Transaction<ClusterState, ClusterChange, Effect> transaction, AssignmentEpoch epoch) {
    sweep(transaction, List.of(StorageLayout.SORTED_FILES + epoch.value() + "/"), _ -> {});
  }

  private void sweep(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      List<String> folders,
      Consumer<Transaction<ClusterState, ClusterChange, Effect>> afterwards) {
    ClusterImage image = transaction.state().image();
    ManifestNumber last = settled.get();
    term.inBackground(
        "sweep",
        () -> find(new UnreferencedFiles(image, last, new ManifestFiles(term.storage())), folders),
        (later, answer) -> {
          found(later, answer);
          afterwards.accept(later);
        });
  }

  private List<String> find(UnreferencedFiles strays, List<String> folders) {
    var found = new ArrayList<String>();
    for (String folder : folders) {
      List<StoragePath> page = term.storage().list(folder, "", PAGE);
      while (!page.isEmpty() && found.size() < MOST_PER_SWEEP) {
        page.stream().map(StoragePath::name).filter(strays::contains).forEach(found::add);
        page = term.storage().list(folder, page.getLast().name(), PAGE);
      }
    }
    return found;
  }

  private static void found(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      CallResult<List<String>> answer) {
    switch (answer) {
      case CallResult.Replied(List<String> paths) -> {
        if (!paths.isEmpty()) {
          transaction.change(new ClusterChange.GarbageFound(paths));
        }
      }
      case CallResult.Failed(Throwable cause) -> log.warn("The sweep failed: {}", cause.toString());
    }
  }
}
