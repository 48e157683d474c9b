package io.refloat.protocol.waves;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.wave.Answer;
import io.refloat.protocol.wave.Notice;
import io.refloat.protocol.wave.Recipient;
import io.refloat.protocol.wave.WaveReply;
import io.refloat.protocol.wave.WaveRequest;
import io.refloat.protocol.wave.WavesGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A server's part in waves. It gives its own notices to the handlers of its port, passes the others
 * on with one call for each recipient, and gathers the answers. It keeps nothing, and never blocks.
 */
public final class WaveService {
  private final Routes own;
  private final Network network;
  private final Environment environment;
  private final Duration timeout;

  private WaveService(Routes own, Network network, Environment environment, Duration timeout) {
    this.own = own;
    this.network = network;
    this.environment = environment;
    this.timeout = timeout;
  }

  /** A notice for which {@code routes} has no handler goes unanswered. */
  public static void addTo(
      Routes routes, Network network, Environment environment, Timeouts timeouts) {
    routes.add(
        WavesGrpc.getPassMethod(),
        new WaveService(routes, network, environment, timeouts.call())::pass);
  }

  private CompletableFuture<WaveReply> pass(WaveRequest wave) {
    var answers = new ArrayList<CompletableFuture<Answer>>();
    for (Recipient recipient : wave.getRecipientsList()) {
      List<Notice> notices =
          recipient.getNoticesList().stream().map(it -> Notices.whole(it, wave)).toList();
      if (recipient.getAddress().isEmpty()) {
        notices.forEach(it -> answers.add(Notices.deliver(it, own::answer)));
      } else {
        answers.addAll(passOn(Address.parse(recipient.getAddress()), notices, wave));
      }
    }
    var gathered = CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
    long millis = Math.max(Integer.toUnsignedLong(wave.getWaitMillis()), 1);
    endOnceMostHave(gathered, answers, Duration.ofMillis(Math.min(millis, timeout.toMillis())));
    return gathered.handle((all, failure) -> replyWith(answers));
  }

  /**
   * A few stragglers must not keep back the others' answers. But if most are late, then calling
   * each of them again would only add to the load.
   */
  private void endOnceMostHave(
      CompletableFuture<Void> gathered, List<CompletableFuture<Answer>> answers, Duration wait) {
    if (gathered.isDone()) {
      return;
    }
    Runnable look =
        () -> {
          long left = answers.stream().filter(it -> !it.isDone()).count();
          if (4 * left <= answers.size() || wait.compareTo(timeout) >= 0) {
            gathered.complete(null);
          } else {
            endOnceMostHave(gathered, answers, wait.multipliedBy(2));
          }
        };
    Environment.Alarm alarm = environment.after(wait, look);
    gathered.whenComplete((all, failure) -> alarm.cancel());
  }

  private List<CompletableFuture<Answer>> passOn(
      Address to, List<Notice> notices, WaveRequest wave) {
    WaveRequest request =
        WaveRequest.newBuilder()
            .addRecipients(Recipient.newBuilder().addAllNotices(notices))
            .setWaitMillis(wave.getWaitMillis())
            .build();
    CompletableFuture<WaveReply> reply =
        network.call(to, WavesGrpc.getPassMethod(), request, timeout);
    return IntStream.range(0, notices.size())
        .mapToObj(i -> reply.thenApply(it -> it.getAnswers(i)))
        .toList();
  }

  private static WaveReply replyWith(List<CompletableFuture<Answer>> answers) {
    var reply = WaveReply.newBuilder();
    for (CompletableFuture<Answer> answer : answers) {
      Answer none = Answer.getDefaultInstance();
      reply.addAnswers(answer.exceptionally(failure -> none).getNow(none));
    }
    return reply.build();
  }
}
