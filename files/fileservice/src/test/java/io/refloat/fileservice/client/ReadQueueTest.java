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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
  private static final int DAMAGED = 5;

  private final HeldCalls node = new HeldCalls();
  private final ReadQueue queue =
      new ReadQueue(node, new Address("node", 1), Duration.ofSeconds(5));

  @Test
  void readsThatWaitShareOneCallAndEachGetsItsOwnAnswer() {
    List<CompletableFuture<ReadReply>> replies = read(8);
    assertThat(node.requests).hasSize(2);
    node.answer(0);
    assertThat(node.requests.get(2).getReadsCount()).isEqualTo(6);
    node.answer(2);
    assertThat(replies.get(1)).isNotDone();
    assertThat(replies.get(7).resultNow().getSkipped()).isEqualTo(7);
    assertThat(Status.fromThrowable(replies.get(DAMAGED).exceptionNow()).getCode())
        .isEqualTo(Status.Code.DATA_LOSS);
  }

  @Test
  void aReadThatAnotherCopyHasAnsweredIsNotSent() {
    read(4).get(2).cancel(false);
    node.answer(0);
    assertThat(node.requests.get(2).getReadsList())
        .extracting(ReadRequest::getOffset)
        .containsExactly(3L);
  }

  @Test
  void aFailedCallFailsThoseThatWaitAndLeavesRoomForNewReads() {
    List<CompletableFuture<ReadReply>> replies = read(4);
    node.replies.getFirst().completeExceptionally(Status.UNAVAILABLE.asRuntimeException());
    assertThat(replies.get(0)).isCompletedExceptionally();
    assertThat(replies.get(3)).isCompletedExceptionally();
    read(1);
    assertThat(node.requests).hasSize(3);
  }

  private List<CompletableFuture<ReadReply>> read(int count) {
    return IntStream.range(0, count)
        .mapToObj(at -> queue.read(ReadRequest.newBuilder().setOffset(at).setLimit(at + 1).build()))
        .toList();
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
