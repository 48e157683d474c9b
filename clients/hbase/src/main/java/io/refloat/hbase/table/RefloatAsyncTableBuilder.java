package io.refloat.hbase.table;

import io.refloat.hbase.call.TableCalls;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.hadoop.hbase.client.AdvancedScanResultConsumer;
import org.apache.hadoop.hbase.client.AsyncConnection;
import org.apache.hadoop.hbase.client.AsyncTable;
import org.apache.hadoop.hbase.client.AsyncTableBuilder;
import org.apache.hadoop.hbase.client.ScanResultConsumer;
import org.apache.hadoop.hbase.client.ScanResultConsumerBase;

/**
 * See {@link TableOptions}. The client tries until the timeout, so counts and pauses are ignored.
 */
public final class RefloatAsyncTableBuilder<C extends ScanResultConsumerBase>
    implements AsyncTableBuilder<C> {
  private final Function<TableOptions, AsyncTable<C>> build;
  private TableOptions options;

  private RefloatAsyncTableBuilder(
      TableOptions options, Function<TableOptions, AsyncTable<C>> build) {
    this.options = options;
    this.build = build;
  }

  /** For a table whose callbacks run on the client's threads. */
  public static AsyncTableBuilder<AdvancedScanResultConsumer> of(
      AsyncConnection connection, TableCalls calls, TableOptions options) {
    return new RefloatAsyncTableBuilder<>(
        options, it -> new RefloatAsyncTable<>(connection, calls, it, Runnable::run, same -> same));
  }

  public static AsyncTableBuilder<ScanResultConsumer> of(
      AsyncConnection connection, TableCalls calls, TableOptions options, Executor pool) {
    return new RefloatAsyncTableBuilder<>(
        options, it -> new RefloatAsyncTable<>(connection, calls, it, pool, SimpleConsumer::new));
  }

  @Override
  public AsyncTableBuilder<C> setOperationTimeout(long timeout, TimeUnit unit) {
    return with(options.withOperation(unit.toMillis(timeout)));
  }

  @Override
  public AsyncTableBuilder<C> setScanTimeout(long timeout, TimeUnit unit) {
    return with(options.withScan(unit.toMillis(timeout)));
  }

  @Override
  public AsyncTableBuilder<C> setRpcTimeout(long timeout, TimeUnit unit) {
    return with(options.withRpc(options.rpc().withAny(unit.toMillis(timeout))));
  }

  @Override
  public AsyncTableBuilder<C> setReadRpcTimeout(long timeout, TimeUnit unit) {
    return with(options.withRpc(options.rpc().withRead(unit.toMillis(timeout))));
  }

  @Override
  public AsyncTableBuilder<C> setWriteRpcTimeout(long timeout, TimeUnit unit) {
    return with(options.withRpc(options.rpc().withWrite(unit.toMillis(timeout))));
  }

  @Override
  public AsyncTableBuilder<C> setRequestAttribute(String key, byte[] value) {
    return with(options.withAttribute(key, value));
  }

  @Override
  public AsyncTableBuilder<C> setRetryPause(long pause, TimeUnit unit) {
    return this;
  }

  @Override
  public AsyncTableBuilder<C> setRetryPauseForServerOverloaded(long pause, TimeUnit unit) {
    return this;
  }

  @Override
  public AsyncTableBuilder<C> setMaxAttempts(int attempts) {
    return this;
  }

  @Override
  public AsyncTableBuilder<C> setStartLogErrorsCnt(int errors) {
    return this;
  }

  @Override
  public AsyncTable<C> build() {
    return build.apply(options);
  }

  private AsyncTableBuilder<C> with(TableOptions changed) {
    options = changed;
    return this;
  }
}
