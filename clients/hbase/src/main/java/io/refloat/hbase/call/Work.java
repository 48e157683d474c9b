package io.refloat.hbase.call;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** What a method of HBase's API does, whether or not its caller waits. */
public interface Work<T> {
  /** Must not block. It may throw, or fail its future, with either store's exceptions. */
  CompletableFuture<T> start(Call call) throws IOException;
}
