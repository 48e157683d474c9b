package io.refloat.coordinator.state;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * What operators and clients are told of the past, and a takeover must not forget. No decision of
 * the coordinator depends on it. Each list is bounded, and goes from the oldest entry to the
 * newest.
 */
public record ClusterHistory(
    List<Detection> detections,
    List<Silence> silences,
    List<SeenCoordinator> coordinators,
    List<FencedEnd> fencedEnds,
    List<ReportedLoss> losses) {
  public static final ClusterHistory NONE = new ClusterHistory(List.of(), List.of(), List.of());

  private static final int SILENCES_KEPT = 100;
  private static final int COORDINATORS_KEPT = 16;

  /** Two power cuts of the largest cluster. */
  private static final int FENCES_KEPT = 4096;

  private static final Duration FENCE_KEPT_FOR = Duration.ofDays(1);

  /**
   * For how long a server had shown its symptom when it was declared dead.
   *
   * @param startKnown otherwise it may have failed earlier, while no coordinator watched
   */
  public record Detection(IncarnationId server, long micros, boolean startKnown) {}

  /**
   * A time, by the wall clock, in which open shards were on servers that did not answer.
   *
   * @param endMicros 0 while it lasts
   * @param shards the most at once
   */
  public record Silence(long startMicros, long endMicros, int shards) {}

  /** A coordinator that ran at the time {@code seen} of the engine's clock. */
  public record SeenCoordinator(String name, String rack, String address, Duration seen) {}

  /**
   * Where the cluster's fence with that number found the end of a server's log, and when by the
   * engine's clock.
   */
  public record FencedEnd(long number, IncarnationId server, long end, Duration at) {}

  /** A loss that a client has told of, or that an operator has {@code accepted}. */
  public record ReportedLoss(String path, boolean accepted) {}

  public ClusterHistory(
      List<Detection> detections, List<Silence> silences, List<SeenCoordinator> coordinators) {
    this(detections, silences, coordinators, List.of(), List.of());
  }

  public ClusterHistory {
    fencedEnds = List.copyOf(fencedEnds);
    losses = List.copyOf(losses);
    detections = List.copyOf(detections);
    silences = List.copyOf(silences);
    coordinators = List.copyOf(coordinators);
  }

  public static ClusterHistory of(Detection detection) {
    return new ClusterHistory(List.of(detection), List.of(), List.of());
  }

  public static ClusterHistory of(Silence silence) {
    return new ClusterHistory(List.of(), List.of(silence), List.of());
  }

  public static ClusterHistory of(SeenCoordinator coordinator) {
    return new ClusterHistory(List.of(), List.of(), List.of(coordinator));
  }

  public static ClusterHistory of(FencedEnd end) {
    return new ClusterHistory(List.of(), List.of(), List.of(), List.of(end), List.of());
  }

  public static ClusterHistory of(ReportedLoss loss) {
    return new ClusterHistory(List.of(), List.of(), List.of(), List.of(), List.of(loss));
  }

  /** The paths of the reported losses that no operator has accepted. */
  public List<String> openLosses() {
    return losses.stream().filter(it -> !it.accepted).map(ReportedLoss::path).toList();
  }

  /** As a snapshot stores it. A detection of which nothing is known is left out. */
  public ClusterHistory withDetectionsOf(List<RecoveryState> recoveries) {
    List<Detection> known =
        recoveries.stream()
            .map(RecoveryState::detection)
            .filter(it -> it.micros != 0 || it.startKnown)
            .toList();
    return new ClusterHistory(known, silences, coordinators, fencedEnds, losses);
  }

  public RecoveryState addDetectionTo(RecoveryState recovery) {
    return detections.stream()
        .filter(it -> it.server.equals(recovery.incarnation()))
        .findAny()
        .map(recovery::with)
        .orElse(recovery);
  }

  public Optional<Silence> ongoingSilence() {
    return silences.reversed().stream().findFirst().filter(it -> it.endMicros == 0);
  }

  /**
   * Each entry of {@code news} replaces any of the same start or name. Detections are not kept
   * here, but each in its {@link RecoveryState}, and so for just as long as that.
   */
  public ClusterHistory with(ClusterHistory news) {
    return new ClusterHistory(
        List.of(),
        merge(silences, news.silences, Silence::startMicros, SILENCES_KEPT),
        merge(coordinators, news.coordinators, SeenCoordinator::name, COORDINATORS_KEPT),
        merge(fencesStillKept(news), news.fencedEnds, FencedEnd::server, FENCES_KEPT),
        merge(losses, news.losses, ReportedLoss::path, FENCES_KEPT));
  }

  private List<FencedEnd> fencesStillKept(ClusterHistory news) {
    if (news.fencedEnds.isEmpty()) {
      return fencedEnds;
    }
    Duration oldest = news.fencedEnds.getLast().at.minus(FENCE_KEPT_FOR);
    return fencedEnds.stream().filter(it -> it.at.compareTo(oldest) > 0).toList();
  }

  private static <T, K> List<T> merge(List<T> old, List<T> news, Function<T, K> key, int kept) {
    if (news.isEmpty()) {
      return old;
    }
    List<K> replaced = news.stream().map(key).toList();
    var all = new ArrayList<>(old);
    all.removeIf(it -> replaced.contains(key.apply(it)));
    all.addAll(news);
    return all.subList(Math.max(all.size() - kept, 0), all.size());
  }
}
