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
public final class ServerRegistry {
  private static final int ENDED_RECOVERIES_KEPT = 256;

  private final Map<IncarnationId, ServerState> byIncarnation = new HashMap<>();
  private final Map<String, ServerState> latestByName = new TreeMap<>();
  private final Map<IncarnationId, RecoveryState> running = new TreeMap<>();
  private final Deque<RecoveryState> ended = new ArrayDeque<>();

  public Optional<ServerState> find(IncarnationId incarnation) {
    return Optional.ofNullable(byIncarnation.get(incarnation));
  }

  public ServerState get(IncarnationId incarnation) {
    return requireNonNull(byIncarnation.get(incarnation), "unknown server");
  }

  /** Whether it has joined, and has not been declared dead. */
  public boolean isLiving(IncarnationId incarnation) {
    ServerState server = byIncarnation.get(incarnation);
    return server != null && !server.isDead();
  }

  /** The latest incarnation of a name, living or dead. */
  public Optional<ServerState> named(String name) {
    return Optional.ofNullable(latestByName.get(name));
  }

  /** The latest incarnation of every name, in order of name. */
  public Collection<ServerState> latest() {
    return Collections.unmodifiableCollection(latestByName.values());
  }

  /** The recovery of a dead server, until it has ended. */
  public Optional<RecoveryState> recoveryOf(IncarnationId incarnation) {
    return Optional.ofNullable(running.get(incarnation));
  }

  public Collection<RecoveryState> runningRecoveries() {
    return Collections.unmodifiableCollection(running.values());
  }

  /** The latest recoveries that have ended, and then those still running. */
  public List<RecoveryState> recoveries() {
    return Stream.concat(ended.stream(), running.values().stream()).toList();
  }

  List<ServerState> all() {
    return byIncarnation.values().stream()
        .sorted(Comparator.comparing(ServerState::incarnation))
        .toList();
  }

  void put(ServerState server) {
    byIncarnation.put(server.incarnation(), server);
    ServerState before = latestByName.get(server.name());
    if (before == null || before.incarnation().compareTo(server.incarnation()) <= 0) {
      latestByName.put(server.name(), server);
    }
    if (before != null) {
      forgetIfPast(before.incarnation());
    }
  }

  void put(RecoveryState recovery) {
    if (recovery.stage() != RecoveryState.Stage.ENDED) {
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

  private void forgetNameUnlessTaken(RecoveryState old) {
    if (named(old.server())
        .filter(last -> last.incarnation().equals(old.incarnation()))
        .isPresent()) {
      latestByName.remove(old.server());
      byIncarnation.remove(old.incarnation());
    }
  }

  private void forgetIfPast(IncarnationId incarnation) {
    ServerState server = byIncarnation.get(incarnation);
    if (server != null
        && server.isDead()
        && !running.containsKey(incarnation)
        && !server.equals(latestByName.get(server.name()))) {
      byIncarnation.remove(incarnation);
    }
  }
}
