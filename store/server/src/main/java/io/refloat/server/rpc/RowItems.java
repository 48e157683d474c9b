package io.refloat.server.rpc;

import com.google.protobuf.ByteString;
import io.refloat.protocol.data.Refusal;
import io.refloat.shard.file.ReadScope;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Items that are admitted and run together: those of one call, or the changes of several.
 *
 * @param <A> the answer to one item
 */
interface RowItems<A> {
  /** Of items and their parts, or of a page's rows. */
  int MOST_IN_A_SMALL_CALL = 128;

  /**
   * What scheduling needs to know of an item.
   *
   * @param timeoutMillis as it is on the wire, where 0 means that none was given
   * @param orderKey items with the same one must begin in their order; null if that does not matter
   */
  record Item(long shardId, int timeoutMillis, @Nullable ByteString orderKey) {}

  int count();

  /** All their mutations or selected columns, each far larger parsed than on the wire. */
  long parts();

  Item item(int index);

  /** Null for a page of a scan. */
  default @Nullable ByteString rowOf(int index) {
    return item(index).orderKey();
  }

  /** A change's size on the wire. */
  default int bytesWritten(int index) {
    return 0;
  }

  /** Whether it is likely to take less time than handing it to another thread would. */
  default boolean isSmall() {
    return count() <= MOST_IN_A_SMALL_CALL && count() + parts() <= MOST_IN_A_SMALL_CALL;
  }

  /** Whether it comes on a beat, with many others that share its append or its confirmation. */
  default boolean isPatient() {
    return false;
  }

  /** Whether it goes on with work that has already waited its turn. */
  default boolean goesFirst() {
    return false;
  }

  /**
   * Does all of an item that needs a processor or storage. The result gives the answer, and may be
   * asked for it only by {@link #finish}.
   *
   * @throws ReadScope.WouldWaitException having changed nothing
   */
  Supplier<A> begin(int index, ReadScope scope);

  /** Says that some items are about to wait for storage or memory. Never blocks. */
  default void expectWaits() {}

  /**
   * Gives the answers of items that have begun, once the log has taken or confirmed them. Never
   * blocks, and completes on a thread that must not be blocked.
   */
  CompletableFuture<List<A>> finish(List<Supplier<A>> begun);

  A refused(Refusal refusal);

  /** Null if the item was served. */
  @Nullable Refusal refusalIn(A answer);
}
