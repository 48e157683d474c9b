package io.refloat.protocol;

import com.google.protobuf.MessageLite;
import io.refloat.environment.Environment;
import org.jspecify.annotations.Nullable;

/** The replies that wait at one port for their callers to read them. */
final class UnsentReplies extends HeldBytes {
  /** The buffers, frames and futures around a reply that waits, however short it is. */
  static final long BYTES_PER_REPLY = 512;

  UnsentReplies(long limitBytes) {
    super(limitBytes, "too many replies are not read", Environment.system());
  }

  /** Null stands for a failure. */
  static long bytesHeldBy(@Nullable Object reply) {
    return BYTES_PER_REPLY + (reply instanceof MessageLite it ? it.getSerializedSize() : 0);
  }
}
