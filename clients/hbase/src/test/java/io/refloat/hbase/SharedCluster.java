package io.refloat.hbase;

import static java.util.stream.Collectors.joining;

import io.refloat.client.RefloatClient;
import io.refloat.hbase.call.ClusterLink;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.ThrowawayCluster;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;

/** A real local cluster for the tests that harm no node. It is removed when this JVM exits. */
public final class SharedCluster {
  private static final String ADDRESS = start();

  private SharedCluster() {}

  /** New settings that choose it. */
  public static Configuration settings() {
    var settings = new Configuration(false);
    settings.set(ClusterLink.CLUSTER, ADDRESS);
    return settings;
  }

  public static RefloatClient connectNatively() {
    return RefloatClient.connect(ADDRESS);
  }

  private static String start() {
    try {
      LocalCluster cluster =
          new ThrowawayCluster(Path.of("target", "clusters"), new ClusterShape(3, 3, 3, 1))
              .cluster();
      cluster.up(step -> {});
      return cluster.layout().coordinators().stream().map(Object::toString).collect(joining(","));
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
