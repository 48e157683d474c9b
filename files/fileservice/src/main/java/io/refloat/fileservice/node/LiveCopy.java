package io.refloat.fileservice.node;

import io.refloat.fileservice.segment.FrameRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What this process remembers of a copy that it made. None of it is ever written down, and that is
 * the point: a restart destroys the right to append, so a fence cannot be forgotten; and a node
 * that still has this object is a <em>witness</em>, whatever has become of its disk. Never blocks.
 */
final class LiveCopy {
  private static final int MAX_FOLLOWERS = 1024;

  private final long token;
  private final boolean forLog;
  private final List<Follower> followers = new ArrayList<>(0);
  private @Nullable Runnable evictWriter;
  private boolean revoked;

  private FrameRange synced = FrameRange.EMPTY;
  private FrameRange acknowledged = FrameRange.EMPTY;

  LiveCopy(long token, boolean forLog) {
    this.token = token;
    this.forLog = forLog;
  }

  long token() {
    return token;
  }

  boolean forLog() {
    return forLog;
  }

  /** Gives the right to append to the first who shows the token, and to nobody after. */
  synchronized boolean claim(long shownToken, Runnable onRevoked) {
    if (evictWriter != null || revoked || shownToken != token) {
      return false;
    }
    evictWriter = onRevoked;

    return true;
  }

  /**
   * Counts frames as synced, so that they may be acknowledged; false if it is too late for that.
   */
  synchronized boolean recordSynced(FrameRange frames) {
    if (!revoked) {
      synced = frames;
    }
    return !revoked;
  }

  /** Destroys the token. Nothing beyond the result is ever acknowledged, even if it is mid-sync. */
  FrameRange revoke() {
    Runnable evict;
    List<Follower> released;
    synchronized (this) {
      revoked = true;
      evict = evictWriter;
      evictWriter = null;
      released = followers.stream().filter(Follower::whileWritable).toList();
      followers.removeAll(released);
    }
    released.forEach(follower -> follower.news.complete(FrameRange.EMPTY));
    if (evict != null) {
      evict.run();
    }
    return synced();
  }

  synchronized boolean isRevoked() {
    return revoked;
  }

  synchronized FrameRange acknowledged() {
    return acknowledged;
  }

  synchronized FrameRange synced() {
    return synced;
  }

  /** Passes on the writer's word of what all copies have synced, and says whether it is news. */
  boolean recordAcknowledged(FrameRange frames) {
    List<Follower> satisfied;
    synchronized (this) {
      if (frames.length() <= acknowledged.length() || frames.length() > synced.length()) {
        return false;
      }
      acknowledged = frames;
      if (followers.isEmpty()) {
        return true;
      }
      satisfied = followers.stream().filter(follower -> follower.entry < frames.end()).toList();
      followers.removeAll(satisfied);
    }
    satisfied.forEach(follower -> follower.news.complete(frames));
    return true;
  }

  /** What is acknowledged, as soon as that reaches {@code entry}. The caller may end the wait. */
  synchronized CompletableFuture<FrameRange> follow(long entry, boolean whileWritable) {
    followers.removeIf(follower -> follower.news.isDone());
    if (entry < acknowledged.end()
        || (revoked && whileWritable)
        || followers.size() == MAX_FOLLOWERS) {
      return CompletableFuture.completedFuture(acknowledged);
    }
    var news = new CompletableFuture<FrameRange>();
    followers.add(new Follower(entry, whileWritable, news));
    return news;
  }

  private record Follower(long entry, boolean whileWritable, CompletableFuture<FrameRange> news) {}
}
