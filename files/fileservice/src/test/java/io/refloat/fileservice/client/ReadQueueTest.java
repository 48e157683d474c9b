package io.refloat.fileservice.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.files.ReadManyReply;
import io.refloat.protocol.files.ReadManyRequest;
import io.refloat.protocol.files.ReadReply;
import io.refloat.protocol.files.ReadRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
  private static final int DAMAGED = 11;

  private final HeldCalls node = new HeldCalls();
  private static final int CALLS_AT_ONCE = 8;
  private final Queue<Runnable> turns = new ArrayDeque<>();
  private final ReadQueue queue =
      new ReadQueue(node, new Address("node", 1), Duration.ofSeconds(5), turns::add);

  @Test
  void aBurstLeavesAtOnceInFullCalls() {
    IntStream.range(0, 200).forEach(this::begin);
    turns.remove().run();

    assertThat(node.requests).extracting(ReadManyRequest::getReadsCount).containsExactly(128, 72);
  }

  @Test
  void readsThatWaitShareOneCallAndEachGetsItsOwnAnswer() {
    List<CompletableFuture<ReadReply>> replies = read(CALLS_AT_ONCE + 6);
    assertThat(node.requests).hasSize(CALLS_AT_ONCE);
    node.answer(0);
    assertThat(node.requests.get(CALLS_AT_ONCE).getReadsCount()).isEqualTo(6);
    node.answer(CALLS_AT_ONCE);
    assertThat(replies.get(1)).isNotDone();
    assertThat(replies.get(13).resultNow().getSkipped()).isEqualTo(13);
    assertThat(Status.fromThrowable(replies.get(DAMAGED).exceptionNow()).getCode())
        .isEqualTo(Status.Code.DATA_LOSS);
  }

  @Test
  void aReadThatAnotherCopyHasAnsweredIsNotSent() {
    read(CALLS_AT_ONCE + 2).get(CALLS_AT_ONCE).cancel(false);
    node.answer(0);
    assertThat(node.requests.get(CALLS_AT_ONCE).getReadsList())
        .extracting(ReadRequest::getOffset)
        .containsExactly(CALLS_AT_ONCE + 1L);
  }

  @Test
  void aFailedCallFailsThoseThatWaitAndLeavesRoomForNewReads() {
    List<CompletableFuture<ReadReply>> replies = read(CALLS_AT_ONCE + 2);
    node.replies.getFirst().completeExceptionally(Status.UNAVAILABLE.asRuntimeException());
    assertThat(replies.get(0)).isCompletedExceptionally();
    assertThat(replies.getLast()).isCompletedExceptionally();
    read(1);
    assertThat(node.requests).hasSize(CALLS_AT_ONCE + 1);
  }

  /** The connection's thread has a turn after each. */
  private List<CompletableFuture<ReadReply>> read(int count) {
    var replies = new ArrayList<CompletableFuture<ReadReply>>();
    for (int at = 0; at < count; at++) {
      replies.add(begin(at));
      turns.remove().run();
    }
    return replies;
  }

  private CompletableFuture<ReadReply> begin(int at) {
    return queue.read(ReadRequest.newBuilder().setOffset(at).setLimit(at + 1).build());
  }

  /** A file node that answers when it is told to, and names each read by its offset. */
  private static final class HeldCalls implements Network {
    final List<ReadManyRequest> requests = new ArrayList<>();
    final List<CompletableFuture<ReadManyReply>> replies = new ArrayList<>();

    void answer(int call) {
      var reply = ReadManyReply.newBuilder();
      for (ReadRequest read : requests.get(call).getReadsList()) {
        if (read.getOffset() == DAMAGED) {
          reply.addResultsBuilder().setCode(Status.Code.DATA_LOSS.value());
        } else {
          reply.addResultsBuilder().getReplyBuilder().setSkipped(read.getOffset());
        }
      }
      replies.get(call).complete(reply.build());
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q, R> CompletableFuture<R> call(
        Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
      requests.add((ReadManyRequest) request);
      replies.add(new CompletableFuture<>());
      return (CompletableFuture<R>) replies.getLast();
    }

    @Override
    public Listener listen(Address address, Routes routes) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
