package io.refloat.server.bulkload;

import io.grpc.Status;
import io.refloat.environment.Deadline;
import io.refloat.environment.Environment;
import io.refloat.protocol.data.Refusal;
import io.refloat.server.tenants.LimitedCaller;
import io.refloat.server.tenants.RateBucket;
import io.refloat.server.tenants.TenantLimits;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Holds a bulk load to its caller's limits. A file cannot go on after a refusal, so chunks wait.
 */
record LoadPace(TenantLimits limits, String caller, Environment environment) {
  /** Well within the time for which a file waits for its next chunk. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(8);

  /**
   * Blocks, and says whether the chunk may be written. One in the middle of a file may in the end,
   * and its debt then keeps the next file from beginning.
   */
  boolean await(long bytes, boolean beginsFile) {
    Deadline patience = Deadline.after(environment, LONGEST_WAIT);
    while (true) {
      RateBucket bucket = bucketUnlessPaused();
      if (bucket == null || bucket.admit(1, _ -> bytes, environment.nanos()) == 1) {
        return true;
      }
      if (patience.hasPassed()) {
        if (!beginsFile) {
          bucket.charge(bytes, 1, environment.nanos());
        }
        return !beginsFile;
      }
      try {
        environment.sleep(Duration.ofMillis(bucket.millisToWait(1, environment.nanos())));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw Status.UNAVAILABLE.withDescription("the server is stopping").asRuntimeException();
      }
    }
  }

  private @Nullable RateBucket bucketUnlessPaused() {
    LimitedCaller limited = limits.of(caller);
    Refusal pause = limited == null ? null : limited.pauseOf(true);
    if (pause != null) {
      throw Status.ABORTED.withDescription(pause.getMessage()).asRuntimeException();
    }
    return limited == null ? null : limited.written();
  }
}
