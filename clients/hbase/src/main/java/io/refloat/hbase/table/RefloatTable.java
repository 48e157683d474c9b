package io.refloat.hbase.table;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.refloat.hbase.action.Actions;
import io.refloat.hbase.action.BlockingBatch;
import io.refloat.hbase.call.TableCalls;
import io.refloat.hbase.mapping.Failures;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.CheckAndMutateResult;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.coprocessor.Batch;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcChannel;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** Unlike HBase's own, it is safe to share. */
@SuppressWarnings("deprecation")
final class RefloatTable implements TableWithOlderChecks {
  private final Connection connection;
  private final TableCalls table;
  private volatile TableOptions options;

  RefloatTable(Connection connection, TableCalls table, TableOptions options) {
    this.connection = connection;
    this.table = table;
    this.options = options;
  }

  @Override
  public Result get(Get get) throws IOException {
    return calls().await(Actions.get(get));
  }

  @Override
  public Result[] get(List<Get> gets) throws IOException {
    return gets.size() == 1
        ? new Result[] {get(gets.get(0))}
        : Arrays.copyOf(all(gets), gets.size(), Result[].class);
  }

  @Override
  public boolean[] exists(List<Get> gets) throws IOException {
    Result[] results =
        get(gets.stream().map(it -> new Get(it).setCheckExistenceOnly(true)).toList());
    var found = new boolean[results.length];
    for (int i = 0; i < found.length; i++) {
      found[i] = results[i].getExists();
    }
    return found;
  }

  @Override
  public ResultScanner getScanner(Scan scan) {
    return new RefloatScanner(table.withTimeout(options.scan()), scan);
  }

  @Override
  public ResultScanner getScanner(byte[] family) {
    return getScanner(new Scan().addFamily(family));
  }

  @Override
  public ResultScanner getScanner(byte[] family, byte[] qualifier) {
    return getScanner(new Scan().addColumn(family, qualifier));
  }

  @Override
  public void put(Put put) throws IOException {
    calls().await(Actions.mutate(options.validation().check(put)));
  }

  @Override
  public void put(List<Put> puts) throws IOException {
    options.validation().checkAll(puts);
    all(puts);
  }

  @Override
  public void delete(Delete delete) throws IOException {
    calls().await(Actions.mutate(delete));
  }

  /** As in HBase, the caller's list is left with those that failed. */
  @Override
  public void delete(List<Delete> deletes) throws IOException {
    var results = new Object[deletes.size()];
    try {
      batch(deletes, results);
    } finally {
      for (int i = results.length - 1; i >= 0; i--) {
        if (results[i] instanceof Result) {
          deletes.remove(i);
        }
      }
    }
  }

  @Override
  public Result append(Append append) throws IOException {
    return addTo(append);
  }

  @Override
  public Result increment(Increment increment) throws IOException {
    return addTo(increment);
  }

  @Override
  public long incrementColumnValue(byte[] row, byte[] family, byte[] qualifier, long amount)
      throws IOException {
    if (row == null || family == null) {
      throw new DoNotRetryIOException("incrementColumnValue needs a row and a family");
    }
    return Bytes.toLong(addTo(new Increment(row).addColumn(family, qualifier, amount)).value());
  }

  /** Every write is durable. */
  @Override
  public long incrementColumnValue(
      byte[] row, byte[] family, byte[] qualifier, long amount, Durability durability)
      throws IOException {
    return incrementColumnValue(row, family, qualifier, amount);
  }

  @Override
  public Result mutateRow(RowMutations mutations) throws IOException {
    return (Result) asBatch(mutations);
  }

  @Override
  public CheckAndMutateResult checkAndMutate(CheckAndMutate request) throws IOException {
    return request.getAction() instanceof RowMutations
        ? (CheckAndMutateResult) asBatch(request)
        : calls().await(Actions.checkAndMutate(options.validation().check(request)));
  }

  @Override
  public List<CheckAndMutateResult> checkAndMutate(List<CheckAndMutate> requests)
      throws IOException {
    return requests.size() == 1
        ? List.of(checkAndMutate(requests.get(0)))
        : Arrays.asList(
            Arrays.copyOf(all(requests), requests.size(), CheckAndMutateResult[].class));
  }

  @Override
  public void batch(List<? extends Row> actions, Object @Nullable [] results) throws IOException {
    BlockingBatch.run(calls(), actions, results == null ? new Object[actions.size()] : results);
  }

  /**
   * The callback is told of each success once the batch has ended, and of the table for a region.
   */
  @Override
  @SuppressWarnings("unchecked") // the caller knows what its actions return
  public <R> void batchCallback(
      List<? extends Row> actions, Object @Nullable [] results, Batch.Callback<R> callback)
      throws IOException {
    Object[] outcomes = results == null ? new Object[actions.size()] : results;
    try {
      batch(actions, outcomes);
    } finally {
      int index = 0;
      for (Row action : outcomes.length == actions.size() ? actions : List.<Row>of()) {
        Object outcome = outcomes[index++];
        if (outcome != null && !(outcome instanceof Throwable)) {
          callback.update(getName().getName(), action.getRow(), (R) outcome);
        }
      }
    }
  }

  @Override
  public CoprocessorRpcChannel coprocessorService(byte[] row) {
    throw Failures.unsupported("coprocessors");
  }

  @Override
  public TableName getName() {
    return table.name();
  }

  @Override
  public Configuration getConfiguration() {
    return connection.getConfiguration();
  }

  @Override
  public TableDescriptor getDescriptor() throws IOException {
    try (Admin admin = connection.getAdmin()) {
      return admin.getDescriptor(getName());
    }
  }

  @Override
  public RegionLocator getRegionLocator() throws IOException {
    return connection.getRegionLocator(getName());
  }

  @Override
  public long getOperationTimeout(TimeUnit unit) {
    return unit.convert(options.operation());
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
  public synchronized void setOperationTimeout(int millis) {
    options = options.withOperation(millis);
  }

  @Override
  public synchronized void setRpcTimeout(int millis) {
    options = options.withRpc(new TableOptions.Rpc(millis, millis, millis));
  }

  @Override
  public synchronized void setReadRpcTimeout(int millis) {
    options = options.withRpc(options.rpc().withRead(millis));
  }

  @Override
  public synchronized void setWriteRpcTimeout(int millis) {
    options = options.withRpc(options.rpc().withWrite(millis));
  }

  @Override
  public Map<String, byte[]> getRequestAttributes() {
    return options.attributes();
  }

  /** It holds nothing of its own. */
  @Override
  public void close() {}

  /** Here HBase throws an IOException for what is elsewhere an illegal argument. */
  private Result addTo(Mutation delta) throws IOException {
    if (delta.isEmpty()) {
      throw new DoNotRetryIOException("an increment or an append needs at least one column");
    }
    return calls().await(Actions.mutate(delta));
  }

  /** HBase sends RowMutations as a batch, so they fail with a batch's exception. */
  private Object asBatch(Row action) throws IOException {
    return all(List.of(options.validation().check(action)))[0];
  }

  private Object[] all(List<? extends Row> actions) throws IOException {
    var results = new Object[actions.size()];
    batch(actions, results);
    return results;
  }

  private TableCalls calls() {
    return table.withTimeout(options.operation());
  }
}
