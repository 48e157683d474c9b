package io.refloat.hbase;

import io.refloat.hbase.call.ClusterLink;
import io.refloat.hbase.mapping.Failures;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.RegionLocations;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.ConnectionRegistry;
import org.apache.hadoop.hbase.security.User;
import org.jspecify.annotations.Nullable;

/**
 * HBase asks a registry for the cluster's id before it makes an asynchronous connection. Set as
 * {@code hbase.client.registry.impl}, this one answers in ZooKeeper's place.
 */
public final class RefloatRegistry implements ConnectionRegistry {
  private final Configuration settings;

  public RefloatRegistry(Configuration settings, @Nullable User user) {
    this.settings = settings;
  }

  @Override
  public CompletableFuture<String> getClusterId() {
    try {
      return CompletableFuture.completedFuture(ClusterLink.addressIn(settings));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<RegionLocations> getMetaRegionLocations() {
    return CompletableFuture.failedFuture(notOurs());
  }

  @Override
  public CompletableFuture<ServerName> getActiveMaster() {
    return CompletableFuture.failedFuture(notOurs());
  }

  @Override
  public String getConnectionString() {
    return settings.get(ClusterLink.CLUSTER, "");
  }

  @Override
  public void close() {}

  private static IOException notOurs() {
    return Failures.refusal(
        "HBase's own connections: set hbase.client.connection.impl and"
            + " hbase.client.async.connection.impl to Refloat's");
  }
}
