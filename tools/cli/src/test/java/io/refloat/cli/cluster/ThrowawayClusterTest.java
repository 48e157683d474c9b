package io.refloat.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.refloat.cli.ChildJvm;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.ThrowawayCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThrowawayClusterTest {
  private static final Duration LONG = Duration.ofMinutes(2);

  @TempDir Path folder;

  @ParameterizedTest(name = "killed outright: {0}")
  @ValueSource(booleans = {false, true})
  void nothingOutlivesTheProcessThatMadeTheClusterNotEvenAPausedNode(boolean outright)
      throws Exception {
    Path log = folder.resolve("log");
    Path scratch = folder.resolve("scratch");
    Process maker = ChildJvm.start(log, Maker.class, scratch.toString());
    try {
      await().atMost(LONG).untilAsserted(() -> assertThat(log).content().contains("ready"));
      assertThat(ChildJvm.mentioning(scratch)).hasSizeGreaterThan(3);
    } finally {
      var _ = outright ? maker.toHandle().destroyForcibly() : maker.toHandle().destroy();
    }

    await().atMost(LONG).untilAsserted(() -> assertThat(scratch).isEmptyDirectory());
    await().atMost(LONG).untilAsserted(() -> assertThat(ChildJvm.mentioning(scratch)).isEmpty());
  }

  static final class Maker {
    public static void main(String[] scratch) throws Exception {
      LocalCluster cluster =
          new ThrowawayCluster(Path.of(scratch[0]), ClusterShape.storageOnly(3, 3)).cluster();
      cluster.start(cluster.layout().withRole(Role.FILE_NODE));
      cluster.pause(cluster.layout().inRack("rack-1"));
      System.out.println("ready");
      Thread.sleep(LONG);
    }
  }
}
