package io.refloat.client.routing;

import io.grpc.Status;
import io.refloat.environment.Callbacks;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.VersionGate;
import io.refloat.protocol.Address;
import io.refloat.protocol.LingerPolicy;
import io.refloat.protocol.Network;
import io.refloat.protocol.WrongClusterException;
import io.refloat.protocol.data.Progress;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Makes the router's calls to servers, and asks for each further part of their replies. */
final class Dispatcher {
  /** The router, as far as it cares about calls. Called only in its turns. */
  interface Listener {
    boolean isClosed();

    /** The server is at work on it, and {@code forLong} if that has taken seconds already. */
    void taken(Attempt attempt, boolean forLong);

    void answered(Attempt attempt, RequestKind.Answer answer);

    void lost(Attempt attempt, Loss loss);
  }

  /**
   * Why nothing more will be heard of a call.
   *
   * @param invalid the server would refuse the call's only request again, as too large to parse
   * @param noRoom the server had none for so large a call
   */
  record Loss(
      String trouble, boolean mayHaveArrived, boolean denied, boolean invalid, boolean noRoom) {}

  private final Network network;
  private final Environment environment;
  private final CombiningLock turns;
  private final ServerBatchers links;
  private final Listener listener;
  private final ServerClockReadings clocks;
  private final ClockComparisons comparisons;
  private final Receipts receipts;

  Dispatcher(
      Network network,
      Environment environment,
      CombiningLock turns,
      ServerBatchers links,
      ClockComparisons comparisons,
      Receipts receipts,
      Listener listener) {
    this.receipts = receipts;
    this.comparisons = comparisons;
    this.network = network;
    this.environment = environment;
    this.turns = turns;
    this.links = links;
    this.listener = listener;
    clocks = new ServerClockReadings(environment);
  }

  /** Called in a turn. */
  void send(ServerBatcher.Call call, RequestKind.Batch batch) {
    call.attempts().forEach(attempt -> attempt.request.inFlight++);
    SentCall sent = begin(call);
    turns.afterwards(
        () -> {
          groupByShard(call);
          listen(sent, () -> call.kind().send(network, batch, clocks));
        });
  }

  private SentCall begin(ServerBatcher.Call call) {
    var sent = new SentCall(call);
    sent.sentNanos = environment.nanos();
    call.link().pacer.sent(sent.sentNanos);
    return sent;
  }

  /** A server's threads then take turns at each shard for many changes, and not for each. */
  private static void groupByShard(ServerBatcher.Call call) {
    if (call.kind() == RequestKind.WRITE && LingerPolicy.isWorthwhile(call.attempts().size(), 0)) {
      call.attempts().sort(Comparator.comparingLong(attempt -> attempt.shardId));
    }
  }

  /**
   * Needs no turn. The reply is the caller's to deal with, or to have {@linkplain #adopt adopted}.
   */
  CompletableFuture<RequestKind.Reply> sendUnlisted(RequestKind.Batch batch) {
    RequestKind kind = batch.attempts().get(0).request.kind;
    return Network.withoutThrowing(() -> kind.send(network, batch, clocks))
        .thenCompose(reply -> receipts.check(batch.server(), batch.attempts(), reply))
        .thenApply(
            reply -> {
              takeNews(batch.server(), reply.progress());
              return reply;
            });
  }

  /** Called in a turn. */
  void adopt(ServerBatcher.Call call, CompletableFuture<RequestKind.Reply> reply) {
    call.attempts().forEach(attempt -> attempt.request.inFlight++);
    SentCall sent = begin(call);
    turns.afterwards(() -> listen(sent, () -> reply));
  }

  /**
   * A call to a server that is down fails before it returns. Hearing of that here would send the
   * lane's next batch from deeper in the same stack, and so on through the whole backlog.
   */
  private void listen(SentCall sent, Supplier<CompletableFuture<RequestKind.Reply>> call) {
    CompletableFuture<RequestKind.Reply> part =
        Network.withoutThrowing(call)
            .thenCompose(it -> receipts.check(sent.call.link().server, sent.call.attempts(), it));
    Runnable listen =
        () -> Callbacks.whenDone(part, (reply, failure) -> heardFrom(sent, reply, failure));
    if (part.isDone()) {
      environment.after(Duration.ZERO, listen);
    } else {
      listen.run();
    }
  }

  /** Going through the requests before the turn also brings them into this core's cache for it. */
  private void heardFrom(
      SentCall sent, RequestKind.@Nullable Reply reply, @Nullable Throwable failure) {
    long heardNanos = environment.nanos();
    ServerBatcher.Call call = sent.call;
    if (reply != null) {
      takeNews(call.link().server, reply.progress());
      clocks.heardClusterTime(reply.timeMicros());
      reply.clock().ifPresent(reading -> clocks.heard(call.link().server, reading, heardNanos));
    }
    turns.takeTogether(
        call.bytes(),
        () -> {
          links.heardOf(call);
          if (call.kind() == RequestKind.WRITE) {
            call.link().nextAppendIn(reply == null ? 0 : reply.nextAppendNanos(), heardNanos);
          }
          boolean first = !sent.isHeardOf();
          if (first) {
            call.link().pacer.heard(sent.sentNanos, heardNanos);
          }
          if (reply == null || !sent.take(reply, listener::answered)) {
            lost(sent, failure);
          } else if (listener.isClosed()) {
            lost(sent, null);
          } else if (reply.progress().getTicket() != 0) {
            if (first || reply.answers().isEmpty()) {
              sent.unanswered().forEach(attempt -> listener.taken(attempt, !first));
            }
            long ticket = reply.progress().getTicket();
            turns.afterwards(
                () -> listen(sent, () -> call.kind().redeem(network, call.link().server, ticket)));
          }
        });
  }

  /** What any reply says of its server and cluster. Needs no turn. */
  private void takeNews(Address server, Progress progress) {
    if (progress.getIsAlone()) {
      comparisons.beginWith(server);
    }
    VersionGate version = network.version();
    int usable = Math.min(progress.getClusterVersion(), version.supported().newest().number());
    if (usable > version.activeAtLeast().number()) {
      version.learn(new ClusterVersion(usable));
    }
  }

  private void lost(SentCall sent, @Nullable Throwable failure) {
    boolean neverSent = failure != null && !sent.isHeardOf() && Network.neverSent(failure);
    Status status = failure == null ? Status.INTERNAL : Status.fromThrowable(failure);
    Status.Code code = status.getCode();
    // Those of a batch come apart as they back off.
    boolean invalid = code == Status.Code.INVALID_ARGUMENT && sent.call.attempts().size() == 1;
    boolean denied = code == Status.Code.PERMISSION_DENIED && !sent.isHeardOf();
    String trouble =
        WrongClusterException.messageIn(failure)
            .orElse(
                "the call to " + sent.call.link().server + " ended with " + code + inTls(status));
    var loss =
        new Loss(
            invalid ? trouble + ": " + status.getDescription() : trouble,
            !neverSent && !denied,
            denied,
            invalid,
            code == Status.Code.RESOURCE_EXHAUSTED);
    sent.lose().forEach(attempt -> listener.lost(attempt, loss));
  }

  /** A certificate that is refused would otherwise look like a server that is down. */
  private static String inTls(Status status) {
    for (Throwable cause = status.getCause(); cause != null; cause = cause.getCause()) {
      if (cause instanceof SSLException) {
        return ", in TLS: " + cause.getMessage();
      }
    }
    return "";
  }
}
