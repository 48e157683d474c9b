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

  // Guarded by this.
  private long usedBytes;
  private boolean overdrawn;
  private final Map<AccessRole, RequestMemory> ofQuestions = new EnumMap<>(AccessRole.class);

  RequestMemory(long heapBytes) {
    sharedBytes = heapBytes / 8;
    mostForOne = Math.max(heapBytes / 10, LARGEST_CHANGE_BYTES);
  }

  /**
   * Questions have a thirty-second of the heap for each role, so that held ones keep nothing else
   * out.
   */
  synchronized RequestMemory partFor(MethodDescriptor<?, ?> method) {
    return RequestLimit.of(method).isOfQuestion()
        ? ofQuestions.computeIfAbsent(
            AccessPolicy.leastRoleFor(method.getFullMethodName()),
            role -> new RequestMemory(2 * sharedBytes))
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
    if (overdrawn) {
      return null;
    }
    overdrawn = true;
    return this::endOverdraft;
  }

  /** The same for a generous guess, which must leave room for requests that have been measured. */
  synchronized @Nullable Runnable tryReserveGuess(long bytes) {
    return usedBytes + bytes <= sharedBytes / 2 ? share(bytes) : null;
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
