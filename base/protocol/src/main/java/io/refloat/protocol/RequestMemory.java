package io.refloat.protocol;

import io.grpc.MethodDescriptor;
import io.refloat.protocol.security.AccessPolicy;
import io.refloat.protocol.security.AccessRole;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The heap that one port's requests take, from before they are parsed until they are answered or
 * their handler counts them. They share an eighth of it. Beside them there is room for one request
 * of any size up to {@link #mostForOne}, so that the largest need not wait for an idle port.
 */
final class RequestMemory {
  /** What the largest change takes, with the most mutations. Every supported heap allows it. */
  private static final long LARGEST_CHANGE_BYTES = 84 << 20;

  private final long sharedBytes;
  private final long mostForOne;

  /** Takes what does not fit, in place of an overdraft. */
  private final @Nullable RequestMemory overflow;

  // Guarded by this.
  private long usedBytes;
  private boolean overdrawn;
  private final Map<AccessRole, RequestMemory> parts = new EnumMap<>(AccessRole.class);

  RequestMemory(long heapBytes) {
    this(heapBytes / 8, Math.max(heapBytes / 10, LARGEST_CHANGE_BYTES), null);
  }

  private RequestMemory(long sharedBytes, long mostForOne, @Nullable RequestMemory overflow) {
    this.sharedBytes = sharedBytes;
    this.mostForOne = mostForOne;
    this.overflow = overflow;
  }

  /**
   * Questions have a thirty-second of the heap for each role, so that held ones keep nothing else
   * out. Nodes have as much to themselves, and share the rest, so that clients cannot keep them
   * out.
   */
  synchronized RequestMemory partFor(MethodDescriptor<?, ?> method) {
    AccessRole role = AccessPolicy.leastRoleFor(method.getFullMethodName());
    if (role == AccessRole.NODE) {
      return parts.computeIfAbsent(
          role, unused -> new RequestMemory(sharedBytes / 4, mostForOne, this));
    }
    return RequestLimit.of(method).isOfQuestion()
        ? parts.computeIfAbsent(role, unused -> new RequestMemory(2 * sharedBytes))
        : this;
  }

  long mostForOne() {
    return mostForOne;
  }

  /** Returns what gives the bytes back, to be run once; or null if there is no room. */
  synchronized @Nullable Runnable tryReserve(long bytes) {
    if (usedBytes + bytes <= sharedBytes) {
      return share(bytes);
    }
    if (overflow != null) {
      return overflow.tryReserve(bytes);
    }
    if (overdrawn) {
      return null;
    }
    overdrawn = true;
    return this::endOverdraft;
  }

  /** The same for a generous guess, which must leave room for requests that have been measured. */
  synchronized @Nullable Runnable tryReserveGuess(long bytes) {
    if (usedBytes + bytes <= sharedBytes / 2) {
      return share(bytes);
    }
    return overflow == null ? null : overflow.tryReserveGuess(bytes);
  }

  private Runnable share(long bytes) {
    usedBytes += bytes;
    return () -> giveBack(bytes);
  }

  private synchronized void giveBack(long bytes) {
    usedBytes -= bytes;
  }

  private synchronized void endOverdraft() {
    overdrawn = false;
  }
}
