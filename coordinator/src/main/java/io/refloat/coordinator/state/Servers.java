package io.refloat.coordinator.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Every server that matters: the living, those being recovered, and the last of each name for as
 * long as its recovery is remembered.
 */
public final class Servers {
  private static final int ENDED_RECOVERIES_KEPT = 256;

  private final Map<Incarnation, Server> byIncarnation = new HashMap<>();
  private final Map<String, Server> latestByName = new TreeMap<>();
  private final Map<Incarnation, Recovery> running = new TreeMap<>();
  private final Deque<Recovery> ended = new ArrayDeque<>();

  public Optional<Server> find(Incarnation incarnation) {
    return Optional.ofNullable(byIncarnation.get(incarnation));
  }

  public Server get(Incarnation incarnation) {
    return requireNonNull(byIncarnation.get(incarnation), "unknown server");
  }

  /** Whether it has joined, and has not been declared dead. */
  public boolean isLiving(Incarnation incarnation) {
    Server server = byIncarnation.get(incarnation);
    return server != null && !server.isDead();
  }

  /** The latest incarnation of a name, living or dead. */
  public Optional<Server> named(String name) {
    return Optional.ofNullable(latestByName.get(name));
  }

  /** The latest incarnation of every name, in order of name. */
  public Collection<Server> latest() {
    return Collections.unmodifiableCollection(latestByName.values());
  }

  /** The recovery of a dead server, until it has ended. */
  public Optional<Recovery> recoveryOf(Incarnation incarnation) {
    return Optional.ofNullable(running.get(incarnation));
  }

  public Collection<Recovery> runningRecoveries() {
    return Collections.unmodifiableCollection(running.values());
  }

  /** The latest recoveries that have ended, and then those still running. */
  public List<Recovery> recoveries() {
    return Stream.concat(ended.stream(), running.values().stream()).toList();
  }

  List<Server> all() {
    return byIncarnation.values().stream()
        .sorted(Comparator.comparing(Server::incarnation))
        .toList();
  }

  void put(Server server) {
    byIncarnation.put(server.incarnation(), server);
    Server before = latestByName.get(server.name());
    if (before == null || before.incarnation().compareTo(server.incarnation()) <= 0) {
      latestByName.put(server.name(), server);
    }
    if (before != null) {
      forgetIfPast(before.incarnation());
    }
  }

  void put(Recovery recovery) {
    if (recovery.stage() != Recovery.Stage.ENDED) {
      running.put(recovery.incarnation(), recovery);
      return;
    }
    running.remove(recovery.incarnation());
    ended.addLast(recovery);
    if (ended.size() > ENDED_RECOVERIES_KEPT) {
      forgetNameUnlessTaken(ended.removeFirst());
    }
    forgetIfPast(recovery.incarnation());
  }

  private void forgetNameUnlessTaken(Recovery old) {
    if (named(old.server())
        .filter(last -> last.incarnation().equals(old.incarnation()))
        .isPresent()) {
      latestByName.remove(old.server());
      byIncarnation.remove(old.incarnation());
    }
  }

  private void forgetIfPast(Incarnation incarnation) {
    Server server = byIncarnation.get(incarnation);
    if (server != null
        && server.isDead()
        && !running.containsKey(incarnation)
        && !server.equals(latestByName.get(server.name()))) {
      byIncarnation.remove(incarnation);
    }
  }
}
