package io.refloat.cli.run;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/**
 * Pins a node that has no disk to one cluster. A server is checked against its coordinators anyway,
 * but a coordinator knows only its storage, and would lead whichever cluster it finds there.
 */
final class ClusterIdOption {
  private static final Logger log = LoggerFactory.getLogger(ClusterIdOption.class);

  /**
   * Off by default. It gains a refusal to start on another cluster's storage; there is no gain in
   * speed to measure. It is off because the id is not known before a cluster's first start. Give it
   * from then on. See journal/storage-cluster-identity.md.
   */
  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "Refuse to start unless the storage is this cluster's. `status` shows the id.")
  private @Nullable Long expected;

  /** Returns {@code storage} if it is the cluster's, and waits for as long as it does not say. */
  SharedStorage check(SharedStorage storage) throws InterruptedException {
    while (expected != null) {
      try {
        long found = storage.clusterId();
        if (found == expected) {
          break;
        }
        throw new CommandFailure(
            "the storage belongs to cluster %d, not to cluster %d".formatted(found, expected));
      } catch (StorageException e) {
        log.warn("Waiting to learn whose the storage is: {}", e.getMessage());
        Environment.system().sleep(Timeouts.DEFAULT.call());
      }
    }
    return storage;
  }
}
