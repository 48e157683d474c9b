package io.refloat.server.hosting;

import io.refloat.server.wal.WalPosition;
import io.refloat.server.wal.WriteAheadLog;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The shards of one incarnation, with at most one epoch of each. Reading takes no lock. */
public final class HostedShards {
  private final Map<HostedShardId, HostedShard> byId = new ConcurrentHashMap<>();

  public @Nullable HostedShard find(HostedShardId id) {
    return byId.get(id);
  }

  /**
   * What a request to a shard that is opening should wait for, before it is tried once more. Null
   * if it should not wait. It completes on a thread that must not be blocked, and never fails.
   */
  public @Nullable CompletableFuture<?> whenServing(HostedShardId id) {
    HostedShard shard = find(id);
    return shard == null || shard.heldUntil().isDone() ? null : shard.heldUntil();
  }

  /** Includes every shard that is here for the whole of the iteration. */
  public Collection<HostedShard> all() {
    return Collections.unmodifiableCollection(byId.values());
  }

  /** Before this, {@code log} holds and will hold no edit that is not in a saved flush. */
  public WalPosition oldestNeededIn(WriteAheadLog log) {
    // The end is read first: an edit that the loop misses was added to the log after that.
    WalPosition oldest = log.end();
    for (HostedShard shard : byId.values()) {
      UnflushedWalBytes.Tail unsaved = shard.ledger().unsaved();
      oldest = unsaved == null ? oldest : oldest.orEarlier(unsaved.from());
    }
    return oldest;
  }

  /** For when the lifetime is over. The shards stay listed, so that no trim takes their edits. */
  public void abandonAll() {
    byId.values().forEach(shard -> shard.abandon("the incarnation has given up"));
  }

  void add(HostedShard shard) {
    byId.put(shard.id(), shard);
  }

  void remove(HostedShard shard) {
    byId.remove(shard.id(), shard);
  }
}
