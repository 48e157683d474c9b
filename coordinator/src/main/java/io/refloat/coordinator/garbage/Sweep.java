package io.refloat.coordinator.garbage;

import io.refloat.coordinator.core.Answer;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.Change;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Image;
import io.refloat.procedure.Transaction;
import io.refloat.protocol.StorageLayout;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Now and then looks through shared storage for {@link Strays}, such as the flush of a server that
 * died before reporting it. It only records what it finds, which a deposed coordinator cannot do.
 */
public final class Sweep {
  private static final Logger log = LoggerFactory.getLogger(Sweep.class);
  private static final Duration INTERVAL = Duration.ofMinutes(5);
  private static final int PAGE = 4096;
  private static final int MOST_PER_SWEEP = 100_000;

  private final Term term;

  public Sweep(Term term) {
    this.term = term;
  }

  /** Sweeps now and then, by the clock that runs on from term to term, so short terms sweep too. */
  public void schedule(Transaction<ClusterState, Change, Effect> transaction) {
    long sinceLastDue = transaction.clock().toNanos() % INTERVAL.toNanos();
    transaction.after(
        INTERVAL.minusNanos(sinceLastDue),
        later -> {
          Image image = later.state().image();
          term.inBackground("sweep", () -> find(new Strays(image)), this::found);
        });
  }

  private List<String> find(Strays strays) {
    var found = new ArrayList<String>();
    for (String folder : StorageLayout.FOLDERS) {
      List<StoragePath> page = term.storage().list(folder, "", PAGE);
      while (!page.isEmpty() && found.size() < MOST_PER_SWEEP) {
        page.stream().map(StoragePath::name).filter(strays::contains).forEach(found::add);
        page = term.storage().list(folder, page.getLast().name(), PAGE);
      }
    }
    return found;
  }

  private void found(
      Transaction<ClusterState, Change, Effect> transaction, Answer<List<String>> answer) {
    switch (answer) {
      case Answer.Replied(List<String> paths) -> {
        if (!paths.isEmpty()) {
          transaction.change(new Change.GarbageFound(paths));
        }
      }
      case Answer.Failed(Throwable cause) -> log.warn("The sweep failed: {}", cause.toString());
    }
    schedule(transaction);
  }
}
