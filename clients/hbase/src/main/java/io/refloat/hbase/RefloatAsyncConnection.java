package io.refloat.hbase;

import io.refloat.hbase.admin.RefloatAsyncAdminBuilder;
import io.refloat.hbase.admin.RefloatAsyncRegionLocator;
import io.refloat.hbase.buffer.RefloatAsyncMutatorBuilder;
import io.refloat.hbase.call.ClusterLink;
import io.refloat.hbase.call.TableCalls;
import io.refloat.hbase.mapping.Failures;
import io.refloat.hbase.table.RefloatAsyncTableBuilder;
import io.refloat.hbase.table.TableOptions;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AdvancedScanResultConsumer;
import org.apache.hadoop.hbase.client.AsyncAdminBuilder;
import org.apache.hadoop.hbase.client.AsyncBufferedMutatorBuilder;
import org.apache.hadoop.hbase.client.AsyncConnection;
import org.apache.hadoop.hbase.client.AsyncTableBuilder;
import org.apache.hadoop.hbase.client.AsyncTableRegionLocator;
import org.apache.hadoop.hbase.client.Hbck;
import org.apache.hadoop.hbase.client.ScanResultConsumer;
import org.apache.hadoop.hbase.security.User;
import org.jspecify.annotations.Nullable;

/**
 * HBase's asynchronous API. A program chooses it with three settings: this class as {@code
 * hbase.client.async.connection.impl}, {@link RefloatRegistry} as {@code
 * hbase.client.registry.impl}, and the cluster's address as {@code refloat.cluster}.
 */
public final class RefloatAsyncConnection implements AsyncConnection {
  private final ClusterLink link;
  private final TableOptions options;

  public RefloatAsyncConnection(Configuration settings) throws IOException {
    link = new ClusterLink(settings);
    options = TableOptions.of(link);
  }

  /** The form that HBase 2.6 calls. */
  public RefloatAsyncConnection(
      Configuration settings,
      AutoCloseable registry,
      String clusterId,
      @Nullable User user,
      @Nullable Map<String, byte[]> attributes)
      throws Exception {
    this(settings);
    registry.close();
  }

  @Override
  public AsyncTableBuilder<AdvancedScanResultConsumer> getTableBuilder(TableName name) {
    return RefloatAsyncTableBuilder.of(this, new TableCalls(link, name), options);
  }

  @Override
  public AsyncTableBuilder<ScanResultConsumer> getTableBuilder(
      TableName name, ExecutorService pool) {
    return RefloatAsyncTableBuilder.of(this, new TableCalls(link, name), options, pool);
  }

  @Override
  public AsyncBufferedMutatorBuilder getBufferedMutatorBuilder(TableName name) {
    return new RefloatAsyncMutatorBuilder(new TableCalls(link, name), Runnable::run);
  }

  @Override
  public AsyncBufferedMutatorBuilder getBufferedMutatorBuilder(
      TableName name, ExecutorService pool) {
    return new RefloatAsyncMutatorBuilder(new TableCalls(link, name), pool);
  }

  @Override
  public Configuration getConfiguration() {
    return link.settings();
  }

  @Override
  public AsyncTableRegionLocator getRegionLocator(TableName name) {
    return new RefloatAsyncRegionLocator(link, name);
  }

  @Override
  public AsyncAdminBuilder getAdminBuilder() {
    return new RefloatAsyncAdminBuilder(link, Runnable::run);
  }

  @Override
  public AsyncAdminBuilder getAdminBuilder(ExecutorService pool) {
    return new RefloatAsyncAdminBuilder(link, pool);
  }

  @Override
  public CompletableFuture<Hbck> getHbck() {
    return CompletableFuture.failedFuture(Failures.refusal("HBCK"));
  }

  @Override
  public Hbck getHbck(ServerName master) throws IOException {
    throw Failures.refusal("HBCK");
  }

  @Override
  public void clearRegionLocationCache() {
    link.clearLocations();
  }

  @Override
  public boolean isClosed() {
    return link.isClosed();
  }

  @Override
  public void close() {
    link.close();
  }
}
