package io.refloat.hbase.table;

import io.refloat.hbase.call.TableCalls;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableBuilder;

/** See {@link TableOptions} for what its options do. */
public final class RefloatTableBuilder implements TableBuilder {
  private final Connection connection;
  private final TableCalls calls;
  private TableOptions options;

  public RefloatTableBuilder(Connection connection, TableCalls calls, TableOptions options) {
    this.connection = connection;
    this.calls = calls;
    this.options = options;
  }

  @Override
  public TableBuilder setOperationTimeout(int millis) {
    return with(options.withOperation(millis));
  }

  @Override
  public TableBuilder setRpcTimeout(int millis) {
    return with(options.withRpc(options.rpc().withAny(millis)));
  }

  @Override
  public TableBuilder setReadRpcTimeout(int millis) {
    return with(options.withRpc(options.rpc().withRead(millis)));
  }

  @Override
  public TableBuilder setWriteRpcTimeout(int millis) {
    return with(options.withRpc(options.rpc().withWrite(millis)));
  }

  @Override
  public TableBuilder setRequestAttribute(String key, byte[] value) {
    return with(options.withAttribute(key, value));
  }

  @Override
  public Table build() {
    return new RefloatTable(connection, calls, options);
  }

  private TableBuilder with(TableOptions changed) {
    options = changed;
    return this;
  }
}
