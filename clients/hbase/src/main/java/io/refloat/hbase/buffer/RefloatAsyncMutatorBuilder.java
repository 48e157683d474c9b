package io.refloat.hbase.buffer;

import com.google.common.base.Preconditions;
import io.refloat.hbase.action.Validation;
import io.refloat.hbase.call.ClusterLink;
import io.refloat.hbase.call.TableCalls;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hbase.client.AsyncBufferedMutator;
import org.apache.hadoop.hbase.client.AsyncBufferedMutatorBuilder;

/**
 * The client times its own attempts until the operation's timeout, so their options are ignored.
 */
public final class RefloatAsyncMutatorBuilder implements AsyncBufferedMutatorBuilder {
  private final Executor pool;
  private final Map<String, byte[]> attributes = new HashMap<>();
  private TableCalls calls;
  private BufferLimits limits;
  private Validation validation;

  public RefloatAsyncMutatorBuilder(TableCalls calls, Executor pool) {
    this.calls = calls;
    this.pool = pool;
    limits = BufferLimits.of(calls.link().settings());
    validation = Validation.of(calls.link().settings());
  }

  @Override
  public AsyncBufferedMutatorBuilder setOperationTimeout(long timeout, TimeUnit unit) {
    calls = calls.withTimeout(ClusterLink.timeoutOf(unit.toMillis(timeout)));
    return this;
  }

  @Override
  public AsyncBufferedMutatorBuilder setWriteBufferPeriodicFlush(long timeout, TimeUnit unit) {
    limits = limits.withMillis(timeout > 0 ? Math.max(1, unit.toMillis(timeout)) : 0);
    return this;
  }

  @Override
  public AsyncBufferedMutatorBuilder setWriteBufferSize(long bytes) {
    Preconditions.checkArgument(bytes > 0, "the buffer's size must be positive");
    limits = limits.withBytes(bytes);
    return this;
  }

  @Override
  public AsyncBufferedMutatorBuilder setMaxMutations(int mutations) {
    Preconditions.checkArgument(mutations > 0, "the number of mutations must be positive");
    limits = limits.withMutations(mutations);
    return this;
  }

  @Override
  public AsyncBufferedMutatorBuilder setMaxKeyValueSize(int bytes) {
    Preconditions.checkArgument(bytes > 0, "a cell's size must be positive");
    validation = new Validation(bytes);
    return this;
  }

  @Override
  public AsyncBufferedMutatorBuilder setRequestAttribute(String key, byte[] value) {
    attributes.put(key, value);
    return this;
  }

  @Override
  public AsyncBufferedMutatorBuilder setRequestAttributes(Map<String, byte[]> all) {
    attributes.clear();
    attributes.putAll(all);
    return this;
  }

  @Override
  public AsyncBufferedMutatorBuilder setRpcTimeout(long timeout, TimeUnit unit) {
    return this;
  }

  @Override
  public AsyncBufferedMutatorBuilder setRetryPause(long pause, TimeUnit unit) {
    return this;
  }

  @Override
  public AsyncBufferedMutatorBuilder setMaxAttempts(int attempts) {
    return this;
  }

  @Override
  public AsyncBufferedMutatorBuilder setStartLogErrorsCnt(int errors) {
    return this;
  }

  @Override
  public AsyncBufferedMutator build() {
    return new RefloatAsyncMutator(
        new WriteBuffer(calls, limits, /* mayWaitWhenFull= */ false),
        validation,
        new HashMap<>(attributes),
        pool);
  }
}
