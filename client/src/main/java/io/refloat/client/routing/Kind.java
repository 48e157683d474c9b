package io.refloat.client.routing;

import com.google.protobuf.Message;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The three kinds of request, and how a batch of each goes on the wire. */
enum Kind {
  /**
   * A call passes through a dozen stages, each on one thread. Several short ones overlap there, and
   * answer their callers a few at a time; one of thousands would make a convoy of them all.
   */
  WRITE(512, 256),
  GET(256, 32),
  SCAN(1, 64);

  /** Only for a lost message: a change of owner is learned from the map, not from a timeout. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  final int maxBatch;

  /** In flight to one server. A backlog waits in the client, where it keeps its order. */
  final int maxCalls;

  Kind(int maxBatch, int maxCalls) {
    this.maxCalls = maxCalls;
    this.maxBatch = maxBatch;
  }

  /** What a server said about one attempt. */
  record Answer(Refusal refusal, Message reply) {}

  /** Attempts that travel together, and what the client says of itself with them. */
  record Batch(
      Address server, long clientId, long finishedBelow, int outstanding, List<Attempt> attempts) {}

  /**
   * One answer for each attempt, in order.
   *
   * @param nextAppendNanos from a server that gathers writes, how soon it appends; otherwise zero
   */
  record Reply(List<Answer> answers, long nextAppendNanos) {
    Reply(List<Answer> answers) {
      this(answers, 0);
    }

    boolean serverIsBehind() {
      return answers.stream().anyMatch(answer -> answer.refusal().getNotReached());
    }
  }

  CompletableFuture<Reply> send(Network network, Batch batch) {
    return switch (this) {
      case WRITE ->
          network
              .call(batch.server(), DataGrpc.getWriteMethod(), write(batch), CALL_TIMEOUT)
              .thenApply(Kind::replyOf);
      case GET ->
          network
              .call(batch.server(), DataGrpc.getReadMethod(), read(batch), CALL_TIMEOUT)
              .thenApply(reply -> new Reply(answers(reply.getResultsList(), Got::getRefusal)));
      case SCAN ->
          network
              .call(batch.server(), DataGrpc.getScanMethod(), scan(batch), CALL_TIMEOUT)
              .thenApply(reply -> new Reply(List.of(new Answer(reply.getRefusal(), reply))));
    };
  }

  private static WriteRequest write(Batch batch) {
    var request =
        WriteRequest.newBuilder()
            .setClientId(batch.clientId())
            .setFinishedBelow(batch.finishedBelow())
            .setOutstanding(batch.outstanding());
    for (Attempt attempt : batch.attempts()) {
      request.addChanges(
          ((Change) attempt.request.body)
              .toBuilder()
                  .setShardId(attempt.shardId)
                  .setNumber(attempt.request.number)
                  .setStamp(attempt.stamp));
    }
    return request.build();
  }

  private static Reply replyOf(WriteReply reply) {
    return new Reply(
        answers(reply.getOutcomesList(), Outcome::getRefusal),
        TimeUnit.MICROSECONDS.toNanos(reply.getNextAppendMicros()));
  }

  private static ReadRequest read(Batch batch) {
    var request = ReadRequest.newBuilder();
    for (Attempt attempt : batch.attempts()) {
      request.addGets(((Get) attempt.request.body).toBuilder().setShardId(attempt.shardId));
    }
    return request.build();
  }

  private static ScanRequest scan(Batch batch) {
    Attempt only = batch.attempts().get(0);
    return ((ScanRequest) only.request.body).toBuilder().setShardId(only.shardId).build();
  }

  private static <M extends Message> List<Answer> answers(
      List<M> replies, Function<M, Refusal> refusalOf) {
    return replies.stream().map(reply -> new Answer(refusalOf.apply(reply), reply)).toList();
  }
}
