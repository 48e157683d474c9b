package io.refloat.hbase.admin;

import io.refloat.hbase.call.ClusterLink;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AsyncTableRegionLocator;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.util.Pair;

/** A {@link RefloatRegionLocator} whose callers do not wait. */
public final class RefloatAsyncRegionLocator implements AsyncTableRegionLocator {
  private final RegionLocator locator;

  public RefloatAsyncRegionLocator(ClusterLink link, TableName table) {
    locator = new RefloatRegionLocator(link, table);
  }

  @Override
  public TableName getName() {
    return locator.getName();
  }

  @Override
  public CompletableFuture<HRegionLocation> getRegionLocation(
      byte[] row, int replica, boolean reloads) {
    return Background.run(() -> locator.getRegionLocation(row, replica, reloads), Runnable::run);
  }

  @Override
  public CompletableFuture<List<HRegionLocation>> getRegionLocations(byte[] row, boolean reloads) {
    return Background.run(() -> locator.getRegionLocations(row, reloads), Runnable::run);
  }

  @Override
  public CompletableFuture<List<HRegionLocation>> getAllRegionLocations() {
    return Background.run(locator::getAllRegionLocations, Runnable::run);
  }

  @Override
  public CompletableFuture<List<Pair<byte[], byte[]>>> getStartEndKeys() {
    return Background.run(locator::getStartEndKeys, Runnable::run)
        .thenApply(
            keys ->
                IntStream.range(0, keys.getFirst().length)
                    .mapToObj(i -> new Pair<>(keys.getFirst()[i], keys.getSecond()[i]))
                    .toList());
  }

  @Override
  public void clearRegionLocationCache() {
    locator.clearRegionLocationCache();
  }
}
