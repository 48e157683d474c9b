package io.refloat.coordinator.api;

import io.grpc.Status;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.Image;
import io.refloat.coordinator.state.Invariants;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.CheckReply;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the cluster's {@link Invariants}, and that shared storage has every file and log that
 * the state names. It changes nothing, and asks of the core's thread only an image or two.
 */
public final class CheckService {
  private static final int PAGE = 4096;
  private static final int MOST_REPORTED = 1_000;

  private final Term term;
  private @Nullable CompletableFuture<CheckReply> latest;

  public CheckService(Term term) {
    this.term = term;
  }

  /** Callers who come while a check runs share it, so a retry does not begin it again. */
  public synchronized CompletableFuture<CheckReply> check() {
    if (latest == null || latest.isDone()) {
      Executor background = work -> term.environment().start("check", work);
      latest =
          term.engine()
              .transact(view -> new Moment(view.state().image(), view.running() + view.queued()))
              .thenApplyAsync(this::verify, background);
    }
    return latest.copy();
  }

  private CheckReply verify(Moment moment) {
    Image image = moment.image();
    var violations = new ArrayList<>(Invariants.violations(image));
    if (moment.liveOperations() == 0) {
      violations.addAll(Invariants.leftovers(image));
    }
    Set<String> missing = image.namedFiles();
    int named = missing.size();
    strikeOffThoseThatExist(missing);
    if (!missing.isEmpty()) {
      // A file is rightly deleted during the listing, but only once the state no longer names it.
      missing.retainAll(term.engine().transact(view -> view.state().image()).join().namedFiles());
    }
    missing.stream()
        .sorted()
        .forEach(path -> violations.add(path + " is needed, but is missing from shared storage"));
    return CheckReply.newBuilder()
        .setShards(image.shards().size())
        .setFiles(named)
        .setLiveOperations(moment.liveOperations())
        .setFound(violations.size())
        .addAllViolations(violations.subList(0, Math.min(violations.size(), MOST_REPORTED)))
        .build();
  }

  private void strikeOffThoseThatExist(Set<String> paths) {
    try {
      for (String folder : StorageLayout.FOLDERS) {
        List<StoragePath> page = term.storage().list(folder, "", PAGE);
        while (!page.isEmpty()) {
          page.forEach(path -> paths.remove(path.name()));
          page = term.storage().list(folder, page.getLast().name(), PAGE);
        }
      }
    } catch (StorageException e) {
      throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
    }
  }

  private record Moment(Image image, int liveOperations) {}
}
