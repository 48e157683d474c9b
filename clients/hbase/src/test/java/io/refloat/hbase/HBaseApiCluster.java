package io.refloat.hbase;

import static org.apache.hadoop.hbase.util.Bytes.toBytes;

import io.refloat.client.RefloatClient;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.ThrowawayCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AsyncConnection;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.security.User;
import org.apache.hadoop.security.UserGroupInformation;
import org.jspecify.annotations.Nullable;

/** A real local cluster, and connections to it that are made as a program makes them. */
public final class HBaseApiCluster implements AutoCloseable {
  public static final byte[] F = toBytes("f");
  public static final byte[] G = toBytes("g");
  public static final byte[] Q = toBytes("q");

  /** Hadoop cannot ask Java 25 for the current one. */
  public static final User USER = User.create(UserGroupInformation.createRemoteUser("test"));

  private static final AtomicInteger TABLES = new AtomicInteger();
  private static @Nullable HBaseApiCluster shared;

  private final ThrowawayCluster nodes;
  public final Connection connection;
  public final AsyncConnection async;

  HBaseApiCluster(ClusterShape shape) throws Exception {
    nodes = new ThrowawayCluster(Path.of("target", "clusters"), shape);
    nodes.keepLogs();
    nodes.cluster().up(progress -> {});
    connection = ConnectionFactory.createConnection(settings(), USER);
    async = ConnectionFactory.createAsyncConnection(settings(), USER).get();
  }

  /** For the tests that leave every node running. It is removed when this JVM exits. */
  public static synchronized HBaseApiCluster shared() {
    try {
      if (shared == null) {
        shared = new HBaseApiCluster(new ClusterShape(3, 3, 3, 1));
      }
      return shared;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  LocalCluster local() {
    return nodes.cluster();
  }

  public RefloatClient connectNatively() {
    return RefloatClient.connect(nodes.cluster().address().toString());
  }

  /** New settings that choose it. */
  public Configuration settings() {
    Configuration settings = HBaseConfiguration.create();
    settings.set("refloat.cluster", nodes.cluster().address().toString());
    settings.set("hbase.client.connection.impl", "io.refloat.hbase.RefloatConnection");
    settings.set("hbase.client.async.connection.impl", "io.refloat.hbase.RefloatAsyncConnection");
    settings.set("hbase.client.registry.impl", "io.refloat.hbase.RefloatRegistry");
    return settings;
  }

  /** It has the families {@link #F} and {@link #G}, which keep so many versions. */
  public Table newTable(int versions, byte[]... splits) {
    TableName name = TableName.valueOf("t" + TABLES.incrementAndGet());
    var table = TableDescriptorBuilder.newBuilder(name);
    for (byte[] family : new byte[][] {F, G}) {
      table.setColumnFamily(
          ColumnFamilyDescriptorBuilder.newBuilder(family).setMaxVersions(versions).build());
    }
    try {
      connection.getAdmin().createTable(table.build(), splits);
      return connection.getTable(name);
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Keys that sort as their numbers do. */
  public static byte[] key(int number) {
    return toBytes("%06d".formatted(number));
  }

  @Override
  public void close() throws IOException {
    connection.close();
    async.close();
    nodes.close();
  }
}
