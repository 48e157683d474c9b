package io.refloat.hbase;

import io.refloat.hbase.admin.Admins;
import io.refloat.hbase.admin.RefloatRegionLocator;
import io.refloat.hbase.buffer.RefloatBufferedMutator;
import io.refloat.hbase.call.ClusterLink;
import io.refloat.hbase.call.TableCalls;
import io.refloat.hbase.table.RefloatTableBuilder;
import io.refloat.hbase.table.TableOptions;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.BufferedMutatorParams;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Hbck;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.TableBuilder;
import org.apache.hadoop.hbase.security.User;
import org.jspecify.annotations.Nullable;

/**
 * HBase's blocking API. A program chooses it with two settings: this class as {@code
 * hbase.client.connection.impl}, and the cluster's address as {@code refloat.cluster}. Calls run on
 * the threads that make them, so no pool is used.
 */
public final class RefloatConnection implements Connection {
  private final ClusterLink link;
  private final TableOptions options;
  private volatile boolean aborted;

  public RefloatConnection(Configuration settings) throws IOException {
    link = new ClusterLink(settings);
    options = TableOptions.of(link);
  }

  /** The form that HBase 2.5 calls. */
  public RefloatConnection(
      Configuration settings, @Nullable ExecutorService pool, @Nullable User user)
      throws IOException {
    this(settings);
  }

  /** The form that HBase 2.6 calls. */
  public RefloatConnection(
      Configuration settings,
      @Nullable ExecutorService pool,
      @Nullable User user,
      @Nullable Map<String, byte[]> attributes)
      throws IOException {
    this(settings);
  }

  @Override
  public TableBuilder getTableBuilder(TableName name, @Nullable ExecutorService pool) {
    return new RefloatTableBuilder(this, new TableCalls(link, name).paced(), options);
  }

  @Override
  public BufferedMutator getBufferedMutator(TableName name) throws IOException {
    return getBufferedMutator(new BufferedMutatorParams(name));
  }

  @Override
  public BufferedMutator getBufferedMutator(BufferedMutatorParams params) throws IOException {
    return new RefloatBufferedMutator(link, params);
  }

  @Override
  public Configuration getConfiguration() {
    return link.settings();
  }

  @Override
  public RegionLocator getRegionLocator(TableName name) throws IOException {
    return new RefloatRegionLocator(link, name);
  }

  @Override
  public Admin getAdmin() throws IOException {
    return Admins.blocking(this, link);
  }

  /** HBase's shell asks for one as it starts. It refuses every call, as nothing needs repair. */
  @Override
  public Hbck getHbck() {
    return Admins.hbck();
  }

  @Override
  public void clearRegionLocationCache() {
    link.clearLocations();
  }

  @Override
  public void close() {
    link.close();
  }

  @Override
  public boolean isClosed() {
    return link.isClosed();
  }

  @Override
  public void abort(String why, @Nullable Throwable cause) {
    aborted = true;
    close();
  }

  @Override
  public boolean isAborted() {
    return aborted;
  }
}
