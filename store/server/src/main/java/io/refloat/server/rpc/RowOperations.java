package io.refloat.server.rpc;

import io.refloat.protocol.data.Progress;
import java.util.List;

/**
 * The items of one call, which are its changes, its gets or its one page of a scan, and its reply.
 *
 * @param <A> the answer to one item
 * @param <R> the call's reply
 */
interface RowOperations<A, R> extends RowItems<A> {
  /** By the gets or the page that have been read so far. */
  default long cellsExamined() {
    return 0;
  }

  default long cellsReturned() {
    return 0;
  }

  /** How much of a reply an answer fills. Only reads count, since only they can be made again. */
  int replyBytes(A answer);

  R reply(List<A> answers, Progress progress);
}
