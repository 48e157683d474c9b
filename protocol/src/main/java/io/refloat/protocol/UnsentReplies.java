package io.refloat.protocol;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the replies that wait at one port for their callers to read them, where no handler counts
 * them. The oldest are dropped, since a caller that reads has its reply gone in a moment.
 */
final class UnsentReplies {
  /** The buffers, frames and futures around a reply that waits, however short it is. */
  private static final long BYTES_PER_REPLY = 512;

  private final long limitBytes;

  // Guarded by this.
  private final Map<StreamGuard, Long> oldestFirst = new LinkedHashMap<>();
  private long bytes;

  UnsentReplies(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Null stands for a failure. */
  static long bytesHeldBy(@Nullable Object reply) {
    return BYTES_PER_REPLY + (reply instanceof MessageLite it ? it.getSerializedSize() : 0);
  }

  /** Returns the streams to reset. The newest is never among them, however large its reply. */
  synchronized List<StreamGuard> add(StreamGuard stream, long more) {
    oldestFirst.merge(stream, more, Long::sum);
    bytes += more;
    List<StreamGuard> dropped = new ArrayList<>();
    while (bytes > limitBytes && oldestFirst.size() > 1) {
      StreamGuard oldest = oldestFirst.keySet().iterator().next();
      remove(oldest);
      dropped.add(oldest);
    }
    return dropped;
  }

  synchronized void remove(StreamGuard stream) {
    Long held = oldestFirst.remove(stream);
    bytes -= held == null ? 0 : held;
  }
}
