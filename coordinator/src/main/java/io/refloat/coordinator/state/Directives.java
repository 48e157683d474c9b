package io.refloat.coordinator.state;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What operators have said about where shards go, and about what the cluster may do unasked. */
public record Directives(Set<Automation> switchedOff, List<Drain> drains) {
  static final Directives NONE = new Directives(Set.of(), List.of());

  public Directives {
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

  Directives with(Automation automation, boolean on) {
    Set<Automation> one = Set.of(automation);
    return new Directives(
        on ? Sets.difference(switchedOff, one) : Sets.union(switchedOff, one), drains);
  }

  Directives with(Drain drain) {
    return new Directives(
        switchedOff,
        Stream.concat(without(drain.server()).drains.stream(), Stream.of(drain)).toList());
  }

  Directives without(String server) {
    return new Directives(
        switchedOff, drains.stream().filter(drain -> !drain.server().equals(server)).toList());
  }
}
