package io.refloat.drill.simulated;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.refloat.client.BulkLoad;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.history.Promise;
import io.refloat.drill.sideload.FileTrial;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/** A {@link TrialRun} of {@link FileTrial}s, with their backups in a real folder. */
public final class FileRun {
  private FileRun() {}

  /** Returns the number of trials, or throws an {@link AssertionError} that names the seed. */
  public static int of(long seed) {
    return withTrial(trial -> TrialRun.of(seed, trial, FileRun::requireASlowLoadToOutliveTheSweep));
  }

  /** The trial's backups are kept until {@code run} returns. */
  static <T> T withTrial(Function<TrialOperators.Trial, T> run) {
    // Its name has a fixed length, since the size of a message decides when it arrives.
    Path backups = Path.of(System.getProperty("java.io.tmpdir"), "refloat-" + UUID.randomUUID());
    try {
      Files.createDirectory(backups);
      try {
        return run.apply(setting -> new FileTrial(setting, FileRun::fail).run(backups));
      } finally {
        MoreFiles.deleteRecursively(backups, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void requireASlowLoadToOutliveTheSweep(SimulatedStore store)
      throws InterruptedException {
    RefloatClient client = store.connect(DrillClients.OPTIONS.timeout());
    client.admin().run(OperationRequest.createTable("slow", List.of(Family.named("f")), List.of()));
    try (BulkLoad load = client.beginBulkLoad("slow")) {
      load.put("row", "f", "q", "v").writeFiles();
      store.simulation.driver().sleep(TrialRun.UNTIL_SWEPT);
      load.commit();
    }
    if (client.table("slow").get("row").isEmpty()) {
      fail(Promise.WHOLE_BULK_LOAD, "a slow load has lost its row");
    }
  }

  private static void fail(Promise promise, String how) {
    throw new AssertionError(promise + ": " + how);
  }
}
