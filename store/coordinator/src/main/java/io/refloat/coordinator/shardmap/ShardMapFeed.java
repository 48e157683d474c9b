package io.refloat.coordinator.shardmap;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.TableState;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.procedure.Engine;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Follows one table's map on the core's thread on behalf of all its followers, in rounds. It ends
 * with the table, with this coordinator's term, or when nobody has asked for a while.
 */
final class ShardMapFeed {
  private static final Duration KEPT_UNASKED = Duration.ofSeconds(10);
  private static final Duration LONGEST_WAIT_FOR_HEIRS = Timeouts.DEFAULT.late().dividedBy(2);
  private static final Duration HEIRS_HOLD = Timeouts.DEFAULT.silence();

  /** For other news, which does not wait. */
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

  private static final int MOST_WAITING = 100_000;

  /** A reply is encoded by the thread that completes it, in some tens of microseconds. */
  private static final int REPLIES_PER_THREAD = 64;

  private final String name;
  private final long tableId;
  private final Environment environment;
  private final DeltaPageCache cache;
  private final PublishInterval pace;

  // Guarded by this.
  private final RecentDeltas recent;
  private final HeirHints hints = new HeirHints();
  private final Set<Follower> waiting = new LinkedHashSet<>();
  private final List<List<MapEntry>> hinted = new ArrayList<>();
  private long hintedNanos;
  private boolean hasFollowersWithoutHints;
  private long reachedVersion;
  private long askedNanos;
  private boolean ended;

  /** Used only by the thread that runs the feed. */
  private boolean isLeftWithOrphans;

  private record Look(boolean awaitsHeirs, Optional<ChangedShards> changes) {}

  private record Follower(
      WatchMapRequest request, CompletableFuture<Optional<WatchMapReply>> reply) {}

  ShardMapFeed(
      ShardMapDelta first, Environment environment, DeltaPageCache cache, PublishInterval pace) {
    this.name = first.schema().getName();
    this.tableId = first.schema().getId();
    this.environment = environment;
    this.cache = cache;
    this.pace = pace;
    this.recent = new RecentDeltas(first);
    this.askedNanos = environment.nanos();
  }

  boolean isOf(String table) {
    return name.equals(table);
  }

  /** Notes a version that the table has reached, though perhaps no round has yet. */
  synchronized void reached(long version) {
    reachedVersion = Math.max(reachedVersion, version);
  }

  /** The reply to a follower, or empty if it must be served some other way. */
  CompletableFuture<Optional<WatchMapReply>> next(
      WatchMapRequest request, CompletableFuture<?> until) {
    requireRoom();
    var follower = new Follower(request, new CompletableFuture<>());
    answerOrHold(follower);
    if (!follower.reply().isDone()) {
      until.thenRun(() -> tellNothing(follower));
    }
    return follower.reply();
  }

  /** Tells followers of heirs at once, and ahead of the state. The numbers rise. */
  void hint(long number, List<MapEntry> heirs) {
    ByteString page = PackedMapPage.hint(heirs);
    long lastEpoch = heirs.stream().mapToLong(MapEntry::epoch).max().orElse(0);
    synchronized (this) {
      hints.add(number, lastEpoch, page);
      hinted.add(heirs);
      hintedNanos = environment.nanos();
    }
    wakeFollowers();
  }

  /** Blocks until the feed has ended. Those who wait then are sent away with an empty result. */
  void run(Engine<ClusterState, ClusterChange, Effect> engine) {
    try {
      while (isWanted()) {
        Optional<ChangedShards> changes = awaitChanges(engine);
        if (changes.isEmpty()) {
          return;
        }
        if (canWait(changes.get())) {
          environment.sleep(BETWEEN_LOOKS);
        } else {
          publish(changes.get().pack(newest().counters().shard()));
          environment.sleep(pace.rest());
        }
      }
    } catch (ExecutionException _) {
      // The term is over or the core is overloaded, as each follower will be told when it asks.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      end().forEach(follower -> follower.reply().complete(Optional.empty()));
    }
  }

  /**
   * Empty once the table has gone. That shards have lost their owner is of no use to a client, and
   * sending it would delay the fences, the heirs' commands and the news of the heirs. So the round
   * waits for those, unless it has just done so in vain.
   */
  private Optional<ChangedShards> awaitChanges(Engine<ClusterState, ClusterChange, Effect> engine)
      throws InterruptedException, ExecutionException {
    long since = newest().version();
    boolean mayWait = !isLeftWithOrphans;
    Look look =
        engine
            .watch(
                name,
                KEPT_UNASKED,
                view -> tableIn(view.state()).map(it -> it.mapVersion() != since).orElse(true),
                view -> look(view.state(), since, mayWait))
            .get();
    if (look.awaitsHeirs() && mayWait) {
      look =
          engine
              .watch(
                  name,
                  LONGEST_WAIT_FOR_HEIRS,
                  view -> !awaitsHeirs(view.state()),
                  view -> look(view.state(), since, false))
              .get();
    }
    isLeftWithOrphans = look.awaitsHeirs();
    return look.changes();
  }

  private Look look(ClusterState state, long since, boolean mayWait) {
    boolean awaitsHeirs = awaitsHeirs(state);
    return new Look(
        awaitsHeirs,
        tableIn(state)
            .filter(_ -> !(awaitsHeirs && mayWait))
            .map(it -> ChangedShards.since(since, state, it)));
  }

  private boolean awaitsHeirs(ClusterState state) {
    return tableIn(state).filter(it -> ChangedShards.awaitsHeirs(state, it)).isPresent();
  }

  private Optional<TableState> tableIn(ClusterState state) {
    return ChangedShards.serving(state, name).filter(table -> table.id().value() == tableId);
  }

  /**
   * A follower that has the hints knows where to go, and heirs hold its requests while they open. A
   * round for each heir that reports would cost every follower a call, in the midst of the
   * blackout.
   */
  private boolean canWait(ChangedShards changes) {
    List<List<MapEntry>> heirs;
    synchronized (this) {
      if (hasFollowersWithoutHints || environment.since(hintedNanos).compareTo(HEIRS_HOLD) > 0) {
        hinted.clear();
        return false;
      }
      heirs = List.copyOf(hinted);
    }
    var epochs = new HashSet<Long>();
    heirs.forEach(some -> some.forEach(it -> epochs.add(it.epoch())));
    return changes.onlyOpens(epochs::contains, newest().schema());
  }

  private void publish(ShardMapDelta round) {
    if (round.version() != round.since()) {
      synchronized (this) {
        recent.add(round);
        hints.dropThoseIn(round);
      }
      wakeFollowers().join();
    }
  }

  /** Completes when all have been answered, and so counted towards the next rest. */
  private CompletableFuture<Void> wakeFollowers() {
    List<Follower> woken;
    synchronized (this) {
      woken = List.copyOf(waiting);
      waiting.clear();
    }
    return CompletableFuture.allOf(
        Lists.partition(woken, REPLIES_PER_THREAD).stream()
            .map(
                some ->
                    CompletableFuture.runAsync(
                        () -> some.forEach(this::answerOrHold),
                        work -> environment.start("send-map", work)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void answerOrHold(Follower follower) {
    long known = follower.request().getKnownVersion();
    Optional<ShardMapDelta> missed = Optional.empty();
    Optional<WatchMapReply> hint = Optional.empty();
    synchronized (this) {
      askedNanos = environment.nanos();
      hasFollowersWithoutHints |= !follower.request().getAcceptsColumns();
      long newest = recent.newest().version();
      if (!ended && known >= recent.oldestVersion() && known < newest) {
        missed = Optional.of(recent.after(known));
      } else if (!ended && known >= newest && known <= Math.max(newest, reachedVersion)) {
        hint = hints.newsFor(follower.request());
        if (hint.isEmpty() && !follower.reply().isDone()) {
          waiting.add(follower);
          return;
        }
      }
    }
    boolean columns = follower.request().getAcceptsColumns();
    follower.reply().complete(hint.isPresent() ? hint : missed.map(it -> cache.begin(it, columns)));
  }

  private synchronized void requireRoom() {
    if (waiting.size() >= MOST_WAITING) {
      throw Status.RESOURCE_EXHAUSTED
          .withDescription(MOST_WAITING + " clients follow '" + name + "' already")
          .asRuntimeException();
    }
  }

  private void tellNothing(Follower follower) {
    synchronized (this) {
      waiting.remove(follower);
    }
    var nothing =
        WatchMapReply.newBuilder().setVersion(follower.request().getKnownVersion()).build();
    follower.reply().complete(Optional.of(nothing));
  }

  private synchronized ShardMapDelta newest() {
    return recent.newest();
  }

  private synchronized boolean isWanted() {
    return !waiting.isEmpty() || environment.since(askedNanos).compareTo(KEPT_UNASKED) < 0;
  }

  private synchronized List<Follower> end() {
    ended = true;
    return List.copyOf(waiting);
  }
}
