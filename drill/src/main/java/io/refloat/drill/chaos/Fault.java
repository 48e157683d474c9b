package io.refloat.drill.chaos;

import io.refloat.localcluster.Node;
import java.time.Duration;
import java.util.List;

/**
 * One fault, with everything about it drawn.
 *
 * @param losses the packets that are lost while it lasts
 * @param amount how far the clock is off, or how much slower the disk is; otherwise zero
 */
record Fault(Harm harm, List<Node> victims, Duration length, List<Loss> losses, Duration amount) {
  /** A percentage of the packets from some nodes to others. */
  record Loss(List<Node> from, List<Node> to, int percent) {
    @Override
    public String toString() {
      return percent + "% from " + from + " to " + to;
    }
  }

  boolean hits(Harm kind, Node node) {
    return harm == kind && victims.contains(node);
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
