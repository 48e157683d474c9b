package io.refloat.drill.chaos;

import io.refloat.drill.model.TimeOff;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells the model when faults leave nobody who knows the time, and when too few right clocks. */
final class ClockWatch {
  /** A node whose fault has ended may take this long to be back at work. */
  private static final Duration RETURN = Duration.ofSeconds(15);

  private final Layout layout;
  private final TimeOff timeOff;
  private final Map<Node, Long> lastOutNanos = new HashMap<>();
  private List<Node> out = List.of();

  /** Only a server that was killed forgets the time, and it is told again once all is calm. */
  private boolean someServerMayHaveForgotten;

  ClockWatch(Layout layout, TimeOff timeOff) {
    this.layout = layout;
    this.timeOff = timeOff;
  }

  /** Takes in the faults that are now in force. It must be told of every change. */
  void update(Collection<Fault> faults, long nowNanos) {
    out.forEach(node -> lastOutNanos.put(node, nowNanos));
    lastOutNanos.values().removeIf(then -> nowNanos - then > RETURN.toNanos());
    someServerMayHaveForgotten &= !lastOutNanos.isEmpty();
    someServerMayHaveForgotten |= faults.stream().anyMatch(ClockWatch::killsAServer);
    out = faults.stream().flatMap(fault -> fault.disabled().stream()).toList();
    out.forEach(node -> lastOutNanos.put(node, nowNanos));

    if (someServerMayHaveForgotten
        && layout.withRole(Role.SERVER).stream().allMatch(lastOutNanos::containsKey)
        && layout.withRole(Role.COORDINATOR).stream().anyMatch(lastOutNanos::containsKey)) {
      timeOff.noteColdStart();
    }
    List<String> racks = layout.nodes().stream().map(Node::rack).distinct().toList();
    long right = racks.stream().filter(rack -> showsTheTime(rack, faults)).count();
    timeOff.noteClocks(2 * right > racks.size());
  }

  private static boolean killsAServer(Fault fault) {
    return fault.harm().kills()
        && fault.victims().stream().anyMatch(it -> it.role() == Role.SERVER);
  }

  private boolean showsTheTime(String rack, Collection<Fault> faults) {
    List<Node> voters =
        layout.inRack(rack).stream()
            .filter(node -> node.role() != Role.CATALOG && node.role() != Role.GATEWAY)
            .filter(node -> !out.contains(node))
            .toList();
    return !voters.isEmpty()
        && voters.stream()
            .noneMatch(node -> faults.stream().anyMatch(it -> it.hits(Harm.CLOCK_JUMP, node)));
  }
}
