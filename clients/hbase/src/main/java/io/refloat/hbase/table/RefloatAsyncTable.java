package io.refloat.hbase.table;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.refloat.hbase.action.Actions;
import io.refloat.hbase.action.AsyncBatch;
import io.refloat.hbase.call.Handover;
import io.refloat.hbase.call.TableCalls;
import io.refloat.hbase.call.Work;
import io.refloat.hbase.mapping.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AdvancedScanResultConsumer;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.AsyncConnection;
import org.apache.hadoop.hbase.client.AsyncTable;
import org.apache.hadoop.hbase.client.AsyncTableRegionLocator;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.CheckAndMutateResult;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.ScanResultConsumer;
import org.apache.hadoop.hbase.client.ScanResultConsumerBase;
import org.apache.hadoop.hbase.client.ServiceCaller;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.shaded.com.google.protobuf.RpcChannel;

/** As in HBase, calls that are outstanding at the same time may take effect in any order. */
@SuppressWarnings("deprecation")
final class RefloatAsyncTable<C extends ScanResultConsumerBase> implements AsyncTable<C> {
  private final AsyncConnection connection;
  private final TableCalls calls;
  private final TableOptions options;
  private final Executor pool;
  private final Function<C, AdvancedScanResultConsumer> consumers;

  RefloatAsyncTable(
      AsyncConnection connection,
      TableCalls calls,
      TableOptions options,
      Executor pool,
      Function<C, AdvancedScanResultConsumer> consumers) {
    this.connection = connection;
    this.calls = calls.withTimeout(options.operation());
    this.options = options;
    this.pool = pool;
    this.consumers = consumers;
  }

  @Override
  public CompletableFuture<Result> get(Get get) {
    return start(Actions.get(get));
  }

  @Override
  public CompletableFuture<Void> put(Put put) {
    return write(put);
  }

  @Override
  public CompletableFuture<Void> delete(Delete delete) {
    return write(delete);
  }

  @Override
  public CompletableFuture<Result> append(Append append) {
    return start(Actions.mutate(options.validation().check(append)));
  }

  @Override
  public CompletableFuture<Result> increment(Increment increment) {
    return start(Actions.mutate(options.validation().check(increment)));
  }

  @Override
  public CompletableFuture<Result> mutateRow(RowMutations mutations) {
    return start(Actions.mutateRow(options.validation().check(mutations)));
  }

  @Override
  public CompletableFuture<CheckAndMutateResult> checkAndMutate(CheckAndMutate request) {
    return start(Actions.checkAndMutate(options.validation().check(request)));
  }

  @Override
  public CheckAndMutateBuilder checkAndMutate(byte[] row, byte[] family) {
    return new AsyncCheck(this, new CheckParts(row, family));
  }

  @Override
  public CheckAndMutateWithFilterBuilder checkAndMutate(byte[] row, Filter filter) {
    return new AsyncCheck(this, new CheckParts(row, filter));
  }

  @Override
  public List<CompletableFuture<CheckAndMutateResult>> checkAndMutate(
      List<CheckAndMutate> requests) {
    return startAll(requests, CheckAndMutateResult.class::cast);
  }

  @Override
  public List<CompletableFuture<Result>> get(List<Get> gets) {
    return startAll(gets, Result.class::cast);
  }

  @Override
  public List<CompletableFuture<Void>> put(List<Put> puts) {
    return startAll(puts, answer -> null);
  }

  @Override
  public List<CompletableFuture<Void>> delete(List<Delete> deletes) {
    return startAll(deletes, answer -> null);
  }

  @Override
  @SuppressWarnings("unchecked") // the caller knows what its actions return
  public <T> List<CompletableFuture<T>> batch(List<? extends Row> actions) {
    return startAll(actions, answer -> (T) answer);
  }

  @Override
  public void scan(Scan scan, C consumer) {
    ScanFeed.start(scans(), scan, consumers.apply(consumer), pool);
  }

  @Override
  public ResultScanner getScanner(Scan scan) {
    return new RefloatScanner(scans(), scan);
  }

  @Override
  public CompletableFuture<List<Result>> scanAll(Scan scan) {
    var all = new CompletableFuture<List<Result>>();
    var results = new ArrayList<Result>();
    var gatherer =
        new ScanResultConsumer() {
          @Override
          public boolean onNext(Result result) {
            return results.add(result) && !all.isCancelled();
          }

          @Override
          public void onError(Throwable failure) {
            all.completeExceptionally(failure);
          }

          @Override
          public void onComplete() {
            all.complete(results);
          }
        };
    ScanFeed.start(scans(), scan, new SimpleConsumer(gatherer), pool);
    return all;
  }

  @Override
  public <S, R> CompletableFuture<R> coprocessorService(
      Function<RpcChannel, S> stubMaker, ServiceCaller<S, R> caller, byte[] row) {
    return CompletableFuture.failedFuture(Failures.refusal("coprocessors"));
  }

  @Override
  public <S, R> CoprocessorServiceBuilder<S, R> coprocessorService(
      Function<RpcChannel, S> stubMaker,
      ServiceCaller<S, R> caller,
      CoprocessorCallback<R> callback) {
    throw Failures.unsupported("coprocessors");
  }

  @Override
  public TableName getName() {
    return calls.name();
  }

  @Override
  public Configuration getConfiguration() {
    return connection.getConfiguration();
  }

  @Override
  public CompletableFuture<TableDescriptor> getDescriptor() {
    return Handover.on(pool, connection.getAdmin().getDescriptor(getName()), same -> same);
  }

  @Override
  public AsyncTableRegionLocator getRegionLocator() {
    return connection.getRegionLocator(getName());
  }

  @Override
  public long getOperationTimeout(TimeUnit unit) {
    return unit.convert(options.operation());
  }

  @Override
  public long getScanTimeout(TimeUnit unit) {
    return unit.convert(options.scan());
  }

  @Override
  public long getRpcTimeout(TimeUnit unit) {
    return unit.convert(options.rpc().any(), MILLISECONDS);
  }

  @Override
  public long getReadRpcTimeout(TimeUnit unit) {
    return unit.convert(options.rpc().read(), MILLISECONDS);
  }

  @Override
  public long getWriteRpcTimeout(TimeUnit unit) {
    return unit.convert(options.rpc().write(), MILLISECONDS);
  }

  @Override
  public Map<String, byte[]> getRequestAttributes() {
    return options.attributes();
  }

  private <T> CompletableFuture<T> start(Work<T> work) {
    return Handover.on(pool, calls.start(work), same -> same);
  }

  private CompletableFuture<Void> write(Mutation mutation) {
    return Handover.on(
        pool, calls.start(Actions.mutate(options.validation().check(mutation))), answer -> null);
  }

  private <T> List<CompletableFuture<T>> startAll(
      List<? extends Row> actions, Function<Object, T> result) {
    options.validation().checkAll(actions);
    return AsyncBatch.start(calls, actions).stream()
        .map(answer -> Handover.on(pool, answer, result))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private TableCalls scans() {
    return calls.withTimeout(options.scan());
  }
}
