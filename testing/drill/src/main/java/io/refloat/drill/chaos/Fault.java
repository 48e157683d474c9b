package io.refloat.drill.chaos;

import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * One fault, with everything about it drawn.
 *
 * @param losses the packets that are lost, or the calls that are rejected, while it lasts
 * @param amount how far the clock is off, or how much slower the disk is; otherwise zero
 */
public record Fault(
    Harm harm, List<Node> victims, Duration length, List<Loss> losses, Duration amount) {
  private static final Duration BEARABLE_DELAY = Duration.ofMillis(20);
  private static final int BEARABLE_LOSS_PERCENT = 2;

  /** A percentage of the packets from some nodes to others. */
  public record Loss(List<Node> from, List<Node> to, int percent) {
    /** Both ways, between {@code victims} on one side, and {@code others} and the clients. */
    public static List<Loss> around(List<Node> victims, List<Node> others, int percent) {
      List<Node> everybody = Stream.concat(others.stream(), Stream.of(Hardware.CLIENTS)).toList();
      return bothWays(victims, everybody, percent);
    }

    public static List<Loss> bothWays(List<Node> one, List<Node> other, int percent) {
      return List.of(new Loss(one, other, percent), new Loss(other, one, percent));
    }

    @Override
    public String toString() {
      return percent + "% from " + from + " to " + to;
    }
  }

  boolean hits(Harm kind, Node node) {
    return harm == kind && victims.contains(node);
  }

  /** The victims that cannot be counted on to do their part while it lasts. */
  List<Node> disabled() {
    List<Node> withDisks =
        victims.stream()
            .filter(node -> node.role() == Role.FILE_NODE || node.role() == Role.CATALOG)
            .toList();
    return switch (harm) {
      case CLOCK_JUMP -> List.of();
      case FULL_DISK -> withDisks;
      case SLOW_DISK -> amount.compareTo(BEARABLE_DELAY) > 0 ? withDisks : List.of();
      case LOSSY_LINKS ->
          losses.stream().anyMatch(it -> it.percent() > BEARABLE_LOSS_PERCENT)
              ? victims
              : List.of();
      default -> victims;
    };
  }

  @Override
  public String toString() {
    return "%s of %s for %d ms%s%s"
        .formatted(
            harm.label(),
            victims,
            length.toMillis(),
            amount.isZero() ? "" : ", by " + amount,
            harm.isOfLinks() ? ", losing " + losses.getFirst() : "");
  }
}
