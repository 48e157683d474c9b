package io.refloat.fileservice.catalog.raft;

import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import java.util.HashMap;
import java.util.Map;

/**
 * Which process stands for each member. A name can pass to a new machine while the old one still
 * runs, and two processes that vote as one member let two majorities miss each other.
 *
 * <p>So each process takes a higher number as it {@link Rejoin rejoins}, and shows it to enough
 * members to overlap every majority. All messages carry the numbers that their sender knows. Those
 * of a superseded process count for nothing, which makes it as good as dead. Thread-safe.
 */
final class MemberIncarnations {
  private static final long NONE = 0;

  /** So that two processes that rejoin at once take different numbers. */
  private static final long LARGEST_STEP = 1 << 20;

  private final String self;
  private final Environment environment;
  private final Map<String, Long> latest = new HashMap<>();
  private long own = NONE;

  MemberIncarnations(Address self, Environment environment) {
    this.self = self.toString();
    this.environment = environment;
  }

  /** The clock decides only if every member has restarted, and so forgotten the last number. */
  synchronized void takeNext() {
    own =
        Math.max(latest.getOrDefault(self, NONE), environment.wallMicros())
            + environment.secureRandom().nextLong(1, LARGEST_STEP);
    latest.put(self, own);
  }

  /** Whether this process has a number, and has heard of no higher one for its member. */
  synchronized boolean isCurrent() {
    return own != NONE && own == latest.getOrDefault(self, NONE);
  }

  /** For a process that does not run Ratis. If superseded, it is a new one from here on. */
  synchronized void dropIfSuperseded() {
    own = isCurrent() ? own : NONE;
  }

  /** For a message. A reply must take them only once its work is done. */
  synchronized Map<String, Long> toSend() {
    var numbers = new HashMap<>(latest);
    numbers.put(self, own);
    return numbers;
  }

  /**
   * Learns a message's numbers, and refuses it if either end is superseded. A sender shows none of
   * its own before it rejoins, or if it is of an older build.
   */
  synchronized void receive(Address sender, Map<String, Long> numbers) {
    learn(numbers);
    requireNotSuperseded(sender.toString(), numbers.getOrDefault(sender.toString(), NONE));
    requireNotSuperseded(self, own);
  }

  synchronized void learn(Map<String, Long> numbers) {
    numbers.forEach((member, number) -> latest.merge(member, number, Math::max));
  }

  private void requireNotSuperseded(String member, long number) {
    if (number != NONE && number < latest.getOrDefault(member, NONE)) {
      throw Status.UNAVAILABLE
          .withDescription("another process has since joined as " + member)
          .asRuntimeException();
    }
  }
}
