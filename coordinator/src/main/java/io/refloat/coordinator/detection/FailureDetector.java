package io.refloat.coordinator.detection;

import static java.util.stream.Collectors.toSet;

import io.refloat.coordinator.state.Incarnation;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Judges servers by their signs of life. It does no I/O, and learns the time from {@link #tick}.
 *
 * <p>Three things keep it from blaming the innocent. Its clock hardly moves while the coordinator
 * is paused. Silence is not held against anyone while most servers are silent, since then the
 * coordinator has more likely been cut off. And a stalled log or a lost catalog is not held against
 * anyone while the coordinator or most servers have the same trouble.
 */
public final class FailureDetector {
  /** How often {@link #tick} should be called. */
  public static final Duration TICK = Duration.ofMillis(50);

  private static final long LONGEST_TICK = Duration.ofMillis(200).toNanos();
  private static final long JOINING_LIMIT = Duration.ofSeconds(30).toNanos();

  /**
   * An append that has waited this long is stalled; after the limit more, the server is evicted.
   */
  private static final Duration STALLED = Duration.ofSeconds(1);

  private static final long STALL_LIMIT = Duration.ofSeconds(3).toNanos();

  /** A server that only answers calls can report neither a stalled log nor its flushes. */
  private static final long MUTE_LIMIT = Duration.ofSeconds(15).toNanos();

  /** Connections come back slowly after a partition, as TCP's retries have backed off. */
  private static final long LONGEST_GRACE = Duration.ofSeconds(5).toNanos();

  /** For this long after it has answered the coordinator, the catalog counts as being there. */
  private static final long CATALOG_SEEN_FOR = Duration.ofSeconds(3).toNanos();

  private final Map<Incarnation, Watch> live = new TreeMap<>();
  private final Map<Incarnation, Long> joiningSince = new TreeMap<>();
  private final long silenceLimit;
  private long lastTickNanos;
  private long clock;

  private long lastHeardMost;
  private long lastHeardNobody;
  private long lastHeardAnybody;
  private boolean hasHeardMost;
  private boolean hasLostAny;
  private boolean inDoubt;
  private long pardonedUntil;
  private boolean storageStalled;
  private boolean mostHeartbeat;
  private long catalogSeenUntil;
  private int withoutCatalog;
  private boolean mostReachCatalog;

  /** What a tick has found: causes of death, and whether another coordinator would do better. */
  public record Verdict(Map<Incarnation, String> dead, boolean cutOff) {}

  private static final class Watch {
    final String rack;
    long lastHeard;
    boolean everHeard;
    boolean hungUp;
    boolean stalled;
    long stalledFor;
    long lastHeartbeat;
    long muteFor;
    final CatalogReach catalog = new CatalogReach();

    Watch(String rack) {
      this.rack = rack;
    }
  }

  public FailureDetector(Duration silenceLimit, long nowNanos) {
    this.silenceLimit = silenceLimit.toNanos();
    this.lastTickNanos = nowNanos;
  }

  /** Expects a first heartbeat from a server that has just joined. */
  public void expect(Incarnation server) {
    joiningSince.putIfAbsent(server, clock);
  }

  /** Begins to watch a live server, and says whether it is new here. */
  public boolean watch(Incarnation server, String rack) {
    joiningSince.remove(server);
    var watch = new Watch(rack);
    watch.lastHeard = clock;
    watch.lastHeartbeat = clock;
    return live.putIfAbsent(server, watch) == null;
  }

  public void forget(Incarnation server) {
    hasLostAny = true;
    joiningSince.remove(server);
    live.remove(server);
  }

  public void heard(Incarnation server) {
    Watch watch = live.get(server);
    if (watch != null) {
      watch.lastHeard = clock;
      watch.everHeard = true;
      watch.hungUp = false;
    }
  }

  /** Its connection has broken. That proves nothing, but it may be dying: give it no shards yet. */
  void hungUp(Incarnation server) {
    Watch watch = live.get(server);
    if (watch != null) {
      watch.hungUp = true;
    }
  }

  /** A heartbeat, which also says how long the server's oldest append has waited. */
  public void heard(Incarnation server, Duration logStalled) {
    heard(server);
    Watch watch = live.get(server);
    if (watch != null) {
      watch.lastHeartbeat = clock;
      watch.stalled = logStalled.compareTo(STALLED) >= 0;
    }
  }

  /** A heartbeat says how long the server's probe of the catalog has been overdue. */
  public void heardOfCatalog(Incarnation server, Duration unanswered) {
    Watch watch = live.get(server);
    if (watch != null) {
      watch.catalog.report(unanswered);
    }
  }

  /** Whether any server has lost the catalog, so that it matters if the coordinator has it. */
  boolean isCatalogInQuestion() {
    return withoutCatalog > 0;
  }

  void catalogAnswered() {
    catalogSeenUntil = clock + CATALOG_SEEN_FOR;
  }

  /** Whether it has been heard from lately, and can use storage. Only such servers get work. */
  public boolean isResponsive(Incarnation server) {
    Watch watch = live.get(server);
    return watch != null
        && isRecent(watch)
        && !watch.hungUp
        && (!watch.stalled || storageStalled)
        && !watch.catalog.callsForAvoiding();
  }

  /** Whether it is gone, or well on its way to being declared dead. */
  public boolean isSuspect(Incarnation server) {
    Watch watch = live.get(server);
    return watch == null
        || clock - watch.lastHeard > silenceLimit / 2
        || watch.catalog.callsForAvoiding();
  }

  public int liveServers() {
    return live.size();
  }

  /** False while any server's failure to do its work is more likely not its own fault. */
  public boolean canBlameServers() {
    return !inDoubt && !storageStalled;
  }

  /** Moves the clock on, given how long the coordinator's own log has kept it waiting. */
  public Verdict tick(long nowNanos, Duration ownLogStalled) {
    long passed = Math.min(nowNanos - lastTickNanos, LONGEST_TICK);
    lastTickNanos = nowNanos;
    clock += passed;
    takeStock(ownLogStalled);
    Set<String> silentRacks = racksWithASilentServer();
    var dead = new TreeMap<Incarnation, String>();
    live.forEach(
        (server, watch) -> {
          boolean toBlame = isRecent(watch) && canBlameServers();
          watch.stalledFor = toBlame && watch.stalled ? watch.stalledFor + passed : 0;
          watch.muteFor = toBlame && mostHeartbeat && isMute(watch) ? watch.muteFor + passed : 0;
          watch.catalog.pass(passed, clock < catalogSeenUntil, toBlame && mostReachCatalog);
          if (isSilent(watch) || (silentRacks.contains(watch.rack) && isNearlySilent(watch))) {
            dead.put(server, "silent for " + (clock - watch.lastHeard) / 1_000_000 + " ms");
          } else if (watch.stalledFor > STALL_LIMIT) {
            dead.put(server, "cannot write its log");
          } else if (watch.muteFor > MUTE_LIMIT) {
            dead.put(server, "it sends no heartbeats");
          } else if (watch.catalog.callsForEviction()) {
            dead.put(server, "cannot reach the catalog");
          }
        });
    joiningSince.forEach(
        (server, since) -> {
          if (clock - since > JOINING_LIMIT && canBlameServers()) {
            dead.put(server, "never finished joining");
          }
        });
    return new Verdict(dead, isCutOff());
  }

  private void takeStock(Duration ownLogStalled) {
    int heard = 0;
    int stalled = 0;
    int mute = 0;
    withoutCatalog = 0;
    for (Watch watch : live.values()) {
      heard += isRecent(watch) ? 1 : 0;
      stalled += isRecent(watch) && watch.stalled ? 1 : 0;
      mute += isRecent(watch) && isMute(watch) ? 1 : 0;
      withoutCatalog += isRecent(watch) && watch.catalog.isLost() ? 1 : 0;
    }
    mostHeartbeat = 2 * mute <= heard;
    mostReachCatalog = 2 * withoutCatalog <= heard;
    storageStalled = 2 * stalled > heard || ownLogStalled.compareTo(STALLED) >= 0;
    boolean heardMost = 2 * heard >= live.size();
    if (heardMost) {
      if (inDoubt) {
        pardonedUntil = clock + silenceLimit + Math.min(clock - lastHeardMost, LONGEST_GRACE);
      }
      lastHeardMost = clock;
      hasHeardMost = heard > 0;
    }
    inDoubt = !heardMost;
    lastHeardNobody = heard == 0 && inDoubt ? clock : lastHeardNobody;
    lastHeardAnybody = heard > 0 || (!inDoubt && !hasLostAny) ? clock : lastHeardAnybody;
  }

  private Set<String> racksWithASilentServer() {
    return live.values().stream().filter(this::isSilent).map(watch -> watch.rack).collect(toSet());
  }

  /**
   * Servers that are lost in the same instant were last heard up to a heartbeat apart. One that has
   * been missing for nearly as long as a dead neighbour goes with it, and its shards do not wait.
   */
  private boolean isNearlySilent(Watch watch) {
    return !inDoubt && clock - watch.lastHeard > silenceLimit - silenceLimit / 5;
  }

  /** If a few can be heard all along while most stay silent, then in the end most are dead. */
  private boolean isSilent(Watch watch) {
    long silence = clock - watch.lastHeard;
    if (inDoubt) {
      long doubted = clock - Math.max(lastHeardMost, lastHeardNobody);
      return Math.min(silence, doubted) > 3 * silenceLimit;
    }
    return silence > silenceLimit && clock > pardonedUntil;
  }

  /**
   * A coordinator that has lost most servers lets another try. One that never heard most of them is
   * probably that other, and stays for as long as it hears anyone. So does one whose servers are
   * all dead, since they may be trying in vain to join it.
   */
  private boolean isCutOff() {
    return hasHeardMost
        ? clock - lastHeardMost > silenceLimit
        : clock - lastHeardAnybody > 5 * silenceLimit;
  }

  private boolean isRecent(Watch watch) {
    return watch.everHeard && clock - watch.lastHeard <= silenceLimit / 2;
  }

  private boolean isMute(Watch watch) {
    return clock - watch.lastHeartbeat > silenceLimit;
  }
}
