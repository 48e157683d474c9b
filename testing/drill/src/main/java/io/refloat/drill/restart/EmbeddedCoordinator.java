package io.refloat.drill.restart;

import com.google.common.reflect.Reflection;
import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.coordinator.state.ClusterImage;
import io.refloat.coordinator.state.Invariants;
import io.refloat.drill.Violations;
import io.refloat.drill.stage.StorageClients;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.protocol.StorageLayout;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;

/**
 * The real coordinator, run inside the drill to write most of the log. It writes to the real file
 * service, but its calls skip the sockets, and it does not ask the catalog to delete the millions
 * of files that the stand-ins only named.
 */
final class EmbeddedCoordinator implements AutoCloseable {
  /** The stand-ins share this process, and stop whenever it does. */
  private static final Duration SILENCE_LIMIT = Duration.ofMinutes(1);

  /** Taking an image keeps the core from its work, and so is done seldom. */
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  private static final int MOST_LOOKS = 120;

  private final SharedStorage storage;
  private final Coordinator coordinator;

  /** Takes the place of {@code node}, whose process must be dead. */
  EmbeddedCoordinator(LocalCluster cluster, Node node, InProcessNetwork network) {
    var settings =
        CoordinatorSettings.of(node.name(), node.rack(), node.address())
            .withTimeouts(Timeouts.DEFAULT.withSilence(SILENCE_LIMIT))
            .withSnapshotEvery(0);
    storage = withoutSortedFiles(StorageClients.connect(cluster.layout()));
    coordinator = Coordinator.start(settings, Environment.system(), network, storage);
  }

  long entriesWritten() {
    return coordinator.status().recordsWritten();
  }

  /** Waits until it has nothing more to write, and checks the state that it leaves. */
  void finish(Violations violations) throws InterruptedException {
    ClusterImage image = coordinator.image().join();
    for (int looks = 1; !image.garbage().isEmpty(); looks++) {
      if (looks > MOST_LOOKS) {
        throw new IllegalStateException(image.garbage().size() + " files are never collected");
      }
      Thread.sleep(LOOK_EVERY);
      image = coordinator.image().join();
    }
    Invariants.violations(image).forEach(violations::add);
  }

  @Override
  public void close() {
    coordinator.close();
    storage.close();
  }

  private static SharedStorage withoutSortedFiles(SharedStorage real) {
    return Reflection.newProxy(
        SharedStorage.class,
        (_, method, arguments) -> {
          if (method.getName().equals("delete")
              && arguments[0] instanceof StoragePath path
              && path.name().startsWith(StorageLayout.SORTED_FILES)) {
            return null;
          }
          try {
            return method.invoke(real, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }
}
