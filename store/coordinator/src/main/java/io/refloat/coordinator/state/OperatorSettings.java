package io.refloat.coordinator.state;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What operators have said about where shards go, and about what the cluster may do unasked. */
public record OperatorSettings(Set<Automation> switchedOff, List<Drain> drains) {
  static final OperatorSettings NONE = new OperatorSettings(Set.of(), List.of());

  public OperatorSettings {
    switchedOff = Sets.immutableEnumSet(switchedOff);
    drains = List.copyOf(drains);
  }

  public Optional<Drain> drainOf(String server) {
    return drains.stream().filter(drain -> drain.server().equals(server)).findAny();
  }

  /** Whether the server is to have no shards. */
  public boolean isDrained(String server) {
    return !drains.isEmpty() && drainOf(server).filter(drain -> !drain.undoing()).isPresent();
  }

  OperatorSettings with(Automation automation, boolean on) {
    Set<Automation> one = Set.of(automation);
    return new OperatorSettings(
        on ? Sets.difference(switchedOff, one) : Sets.union(switchedOff, one), drains);
  }

  OperatorSettings with(Drain drain) {
    return new OperatorSettings(
        switchedOff,
        Stream.concat(without(drain.server()).drains.stream(), Stream.of(drain)).toList());
  }

  OperatorSettings without(String server) {
    return new OperatorSettings(
        switchedOff, drains.stream().filter(drain -> !drain.server().equals(server)).toList());
  }
}
