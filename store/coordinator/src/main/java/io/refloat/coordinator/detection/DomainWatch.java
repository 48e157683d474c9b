package io.refloat.coordinator.detection;

import io.refloat.environment.Environment;
import io.refloat.environment.SilenceFeed;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Runs a {@link DomainDetector} for as long as a coordinator's process lives, active or not, and
 * away from the core's thread. Safe to use from any thread.
 */
public final class DomainWatch implements AutoCloseable {
  private static final int ROUNDS_PER_LISTING = 8;

  /** A lost rack is then still found well before its servers' own limit on silence. */
  private static final int MOST_STRETCH = 4;

  private final Environment environment;
  private final Network network;
  private final Timeouts timeouts;
  private final Supplier<List<WatchedNode>> topology;
  private final SilenceFeed feed;
  private final SecondOpinions opinions;
  private final DomainMetrics metrics;
  private final long startNanos;
  private volatile boolean closed;

  // Guarded by this.
  private final DomainDetector detector = new DomainDetector(new Findings());
  private List<WatchedNode> watched = List.of();
  private long rounds;

  /**
   * What it finds goes to {@code feed}. Storage without file nodes leaves it with nothing to do.
   */
  public DomainWatch(
      Address own,
      Supplier<List<WatchedNode>> topology,
      SilenceFeed feed,
      Environment environment,
      Network network,
      Timeouts timeouts) {
    this.environment = environment;
    this.network = network;
    this.timeouts = timeouts;
    this.topology = topology;
    this.feed = feed;
    this.startNanos = environment.nanos();
    opinions = new SecondOpinions(own, network, timeouts);
    metrics = new DomainMetrics(environment, timeouts);
    runRoundAfter(timeouts.probeInterval());
  }

  @Override
  public void close() {
    closed = true;
  }

  /** Takes in a standby's verdict on those racks. */
  public synchronized void lostElsewhere(List<String> racks) {
    racks.forEach(detector::lostElsewhere);
  }

  private void runRoundAfter(Duration pause) {
    long start = environment.nanos();
    if (!closed) {
      environment.after(pause, () -> runRound(environment.since(start).minus(pause)));
    }
  }

  private void runRound(Duration late) {
    List<ProbedNode> targets;
    SilentNodes silent;
    synchronized (this) {
      if (watched.isEmpty() || ++rounds % ROUNDS_PER_LISTING == 0) {
        list();
      }
      runRoundAfter(
          watched.isEmpty()
              ? pauseWhileEmpty()
              : environment.stretched(timeouts.probeInterval(), MOST_STRETCH));
      detector.excuse(late.toNanos() / timeouts.probeInterval().toNanos());
      targets = detector.nextRound();
      silent = detector.silentNodes();
      if (opinions.isRehearsalDue(rounds)) {
        List<WatchedNode> observers = detector.observers().toList();
        environment.start("rehearse-observers", () -> opinions.rehearse(observers));
      }
    }
    for (ProbedNode target : targets) {
      network.probe(target.node.address(), () -> echoed(target));
    }
    feed.publish(silent);
  }

  /**
   * Short at first, since a rack that falls silent before it has been heard gets the slow limit.
   */
  private Duration pauseWhileEmpty() {
    return environment.since(startNanos).compareTo(timeouts.giveUp()) < 0
        ? environment.stretched(timeouts.probeInterval())
        : timeouts.late();
  }

  private synchronized void list() {
    List<WatchedNode> now = topology.get();
    if (now.stream().noneMatch(WatchedNode::isFileNode)) {
      now = List.of();
    }
    if (!now.equals(watched)) {
      watched = now;
      detector.watch(now);
      metrics.showRacksOf(now);
    }
  }

  private synchronized void echoed(ProbedNode node) {
    node.echoed();
  }

  private synchronized void observed(DomainSilence silence, int question, boolean answers) {
    detector.observed(silence, question, answers);
  }

  private synchronized void answeredACall(DomainSilence silence) {
    detector.heardOtherwise(silence);
  }

  private final class Findings implements DomainDetector.Findings {
    @Override
    public void suspected(DomainSilence silence) {
      List<WatchedNode> observers =
          SecondOpinions.choose(detector.observers().toList(), silence.inquiry.unanswered());
      metrics.asked(silence);
      int question = silence.inquiry.lastQuestion();
      environment.start(
          "ask-observers",
          () -> {
            opinions.ask(observers, silence.nodes, answers -> observed(silence, question, answers));
            opinions.call(silence.nodes, () -> answeredACall(silence));
          });
    }

    @Override
    public void lost(DomainSilence silence) {
      metrics.lost(silence);
    }

    @Override
    public void dismissed(DomainSilence silence) {
      metrics.dismissed(silence);
    }

    @Override
    public void ended(DomainSilence silence) {
      metrics.ended(silence);
    }
  }
}
