package io.refloat.coordinator.balancing;

import io.grpc.Status;
import io.refloat.coordinator.state.ServerState;
import io.refloat.environment.Environment;
import io.refloat.environment.StragglerRule;
import io.refloat.protocol.Network;
import io.refloat.protocol.examination.ExaminationGrpc;
import io.refloat.protocol.examination.RespondReply;
import io.refloat.protocol.examination.RespondRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether some servers are far slower than their peers. It calls each of them and a few
 * peers, one call after another, and adds up for how much of the time each keeps it waiting. That
 * is the same for a want of processors, pauses and a lossy link, and it needs no shards. A slow
 * coordinator waits for the peers too. See journal/decisions/slow-servers.md.
 */
final class Examination {
  private static final Duration ROUND = Duration.ofSeconds(1);

  /** A server is slow only if it is in each of them. One pause has been seen before they begin. */
  private static final int ROUNDS = 2;

  /** Between calls. It is drawn, so that they do not fall into step with a quota's period. */
  private static final long LONGEST_GAP_NANOS = Duration.ofMillis(30).toNanos();

  /** By which a call may take longer than the server's quickest, and not count. */
  private static final long HARMLESS_NANOS = Duration.ofMillis(10).toNanos();

  private static final double LEAST_SHARE_OF_WAITING = 0.15;
  private static final int TIMES_THE_PEERS = 4;

  /** One with so many times its peers' requests is busy. Its shards would slow any server. */
  private static final int TIMES_THE_PEERS_LOAD = 3;

  private static final long NEGLIGIBLE_ITEMS_PER_ROUND = 1_000;

  enum Verdict {
    WELL,
    /** In some round but not in all, or slow but busy. */
    UNCLEAR,
    SLOW
  }

  /**
   * What was found of one server.
   *
   * @param waiting the share of the last round for which it kept the coordinator waiting
   */
  record Finding(ServerState server, Verdict verdict, double waiting, double waitingForPeers) {}

  private record Round(long waitedNanos, long items) {}

  private record Answer(long nanos, @Nullable RespondReply reply) {}

  private final Environment environment;
  private final Network network;
  private final RespondRequest request;

  Examination(Environment environment, Network network, boolean underStrain) {
    this.environment = environment;
    this.network = network;
    request = RespondRequest.newBuilder().setUnderStrain(underStrain).build();
  }

  /** Blocks for a few seconds. */
  List<Finding> of(List<ServerState> servers, List<ServerState> peers) {
    Function<ServerState, CompletableFuture<List<Round>>> begin =
        server ->
            CompletableFuture.supplyAsync(
                () -> roundsOf(server), work -> environment.start("examine", work));
    var begun = Stream.concat(servers.stream(), peers.stream()).map(begin).toList();
    List<List<Round>> all = begun.stream().map(CompletableFuture::join).toList();
    List<List<Round>> ofPeers = all.subList(servers.size(), all.size());
    var findings = new ArrayList<Finding>();
    for (int i = 0; i < servers.size(); i++) {
      findings.add(judge(servers.get(i), all.get(i), ofPeers));
    }
    return findings;
  }

  private static Finding judge(ServerState server, List<Round> own, List<List<Round>> peers) {
    int slowRounds = 0;
    boolean isBusy = false;
    double waiting = 0;
    double usual = 0;
    for (int i = 0; i < ROUNDS; i++) {
      int round = i;
      List<Round> others = peers.stream().map(it -> it.get(round)).toList();
      // The upper of two in the middle, since a doubt must move nothing.
      usual = share(-StragglerRule.median(others.stream().mapToLong(it -> -it.waitedNanos)));
      waiting = share(own.get(i).waitedNanos);
      slowRounds += waiting >= Math.max(LEAST_SHARE_OF_WAITING, TIMES_THE_PEERS * usual) ? 1 : 0;
      long load = others.stream().mapToLong(Round::items).max().orElse(0);
      isBusy |= own.get(i).items > TIMES_THE_PEERS_LOAD * load + NEGLIGIBLE_ITEMS_PER_ROUND;
    }
    Verdict verdict =
        slowRounds == ROUNDS && !isBusy
            ? Verdict.SLOW
            : slowRounds == 0 ? Verdict.WELL : Verdict.UNCLEAR;
    return new Finding(server, verdict, waiting, usual);
  }

  private static double share(long nanos) {
    return Math.min((double) nanos / (double) ROUND.toNanos(), 1);
  }

  /** A call counts in the round in which it began, so that one pause spoils only one. */
  private List<Round> roundsOf(ServerState server) {
    var answers = new ArrayList<List<Answer>>();
    for (int round = 0; round < ROUNDS; round++) {
      answers.add(new ArrayList<>());
      for (long start = environment.nanos(); environment.since(start).compareTo(ROUND) < 0; ) {
        answers.getLast().add(call(server));
        if (!rest()) {
          break;
        }
      }
    }
    long quickest = answers.stream().flatMap(List::stream).mapToLong(Answer::nanos).min().orElse(0);
    long usual = Math.min(quickest, ROUND.toNanos() / 2) + HARMLESS_NANOS;
    return answers.stream().map(round -> summed(round, usual)).toList();
  }

  private static Round summed(List<Answer> answers, long usualNanos) {
    long waited = 0;
    long firstItems = -1;
    long lastItems = -1;
    for (Answer answer : answers) {
      waited += Math.max(answer.nanos - usualNanos, 0);
      if (answer.reply != null) {
        lastItems = answer.reply.getItemsAdmitted();
        firstItems = firstItems < 0 ? lastItems : firstItems;
      }
    }
    return new Round(waited, lastItems - firstItems);
  }

  /** A failure other than a timeout is the failure detector's business, and counts as no wait. */
  private Answer call(ServerState server) {
    long start = environment.nanos();
    return network
        .call(server.address(), ExaminationGrpc.getRespondMethod(), request, ROUND)
        .handle(
            (reply, failure) -> {
              boolean counts =
                  failure == null
                      || Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED;
              return new Answer(counts ? environment.nanos() - start : 0, reply);
            })
        .join();
  }

  private boolean rest() {
    try {
      environment.sleep(Duration.ofNanos(environment.random().nextLong(LONGEST_GAP_NANOS)));
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
