package io.refloat.hbase.buffer;

import io.refloat.hbase.action.Validation;
import io.refloat.hbase.call.Handover;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AsyncBufferedMutator;
import org.apache.hadoop.hbase.client.Mutation;
import org.jspecify.annotations.Nullable;

/** As in HBase, nothing here waits, so it is for the application to bound what is unanswered. */
record RefloatAsyncMutator(
    WriteBuffer buffer, Validation validation, Map<String, byte[]> attributes, Executor pool)
    implements AsyncBufferedMutator {
  @Override
  public List<CompletableFuture<Void>> mutate(List<? extends Mutation> mutations) {
    validation.checkAll(mutations);
    var answers = new ArrayList<CompletableFuture<Void>>(mutations.size());
    for (Mutation mutation : mutations) {
      var answer = new CompletableFuture<Object>();
      answers.add(Handover.on(pool, answer, result -> null));
      try {
        buffer.add(mutation, failure -> tell(mutation, failure, answer));
      } catch (IOException e) {
        answer.completeExceptionally(e);
      }
    }
    return answers;
  }

  private void tell(
      Mutation mutation, @Nullable IOException failure, CompletableFuture<Object> answer) {
    if (failure == null) {
      answer.complete(mutation);
    } else {
      buffer.noteTold(mutation, failure);
      answer.completeExceptionally(failure);
    }
  }

  @Override
  public void flush() {
    var unused = buffer.flush();
  }

  @Override
  public void close() {
    buffer.close();
    flush();
  }

  @Override
  public long getWriteBufferSize() {
    return buffer.limits().bytes();
  }

  @Override
  public int getMaxMutations() {
    return buffer.limits().mutations();
  }

  @Override
  public long getPeriodicalFlushTimeout(TimeUnit unit) {
    return unit.convert(buffer.limits().millis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public Map<String, byte[]> getRequestAttributes() {
    return attributes;
  }

  @Override
  public TableName getName() {
    return buffer.calls().name();
  }

  @Override
  public Configuration getConfiguration() {
    return buffer.calls().link().settings();
  }
}
