package io.refloat.drill.simulated.files;

import com.google.protobuf.InvalidProtocolBufferException;
import io.refloat.protocol.files.group.Command;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for Ratis, whose threads and clocks no seed controls. It keeps the one committed log,
 * and has a new leader elected whenever the last has been without a majority for an election's
 * time. The deposed one is not told, and finds out later. Members' disks never fail here.
 */
final class ConsensusModel {
  private static final Duration LOOK_EVERY = Duration.ofMillis(25);

  private static final int HEAP_BYTES_PER_ENTRY = 24;

  private final Simulation simulation;
  private final List<CatalogHost> members = new ArrayList<>();
  private final List<byte[]> log = new ArrayList<>();
  private long term;
  private @Nullable CatalogHost leader;

  ConsensusModel(Simulation simulation) {
    this.simulation = simulation;
  }

  List<CatalogHost> members() {
    return members;
  }

  Stream<Command> log() {
    return logFrom(0);
  }

  Stream<Command> logFrom(int index) {
    return log.subList(index, log.size()).stream().map(ConsensusModel::parse);
  }

  /** As bytes, so that the model's own growth can be told from that of the code under test. */
  void append(Command command) {
    log.add(command.toByteArray());
  }

  /** Roughly what the log takes of the heap. */
  long logHeapBytes() {
    return log.stream().mapToLong(entry -> entry.length + HEAP_BYTES_PER_ENTRY).sum();
  }

  private static Command parse(byte[] entry) {
    try {
      return Command.parseFrom(entry);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  long term() {
    return term;
  }

  Optional<CatalogHost> leader() {
    return Optional.ofNullable(leader);
  }

  /** A leader that has stepped down or restarted needs a new term. */
  void resign(CatalogHost member) {
    if (member.equals(leader)) {
      leader = null;
    }
  }

  boolean hasMajority(CatalogHost member) {
    return members.stream().filter(other -> areInTouch(member, other)).count() > members.size() / 2;
  }

  boolean areInTouch(CatalogHost one, CatalogHost other) {
    return one.process().isRunning()
        && other.process().isRunning()
        && (one.equals(other)
            || (simulation.links().carries(one.name, other.name)
                && simulation.links().carries(other.name, one.name)));
  }

  Duration electionTimeout() {
    return Duration.ofMillis(simulation.random().nextLong(250, 600));
  }

  /**
   * Replaces a leader that has lost its majority, as soon as its followers could have called it.
   */
  void hurry() {
    simulation
        .driver()
        .after(
            Duration.ofMillis(simulation.random().nextLong(50, 100)),
            () -> {
              if (leader == null || !hasMajority(leader)) {
                elect();
              }
            });
  }

  /** Holds elections for as long as the simulation runs. */
  void start() {
    simulation.driver().after(LOOK_EVERY, () -> look(electionTimeout()));
  }

  private void look(Duration untilElection) {
    if (!untilElection.isPositive()) {
      elect();
    }
    boolean led = leader != null && hasMajority(leader);
    Duration left = led || !untilElection.isPositive() ? electionTimeout() : untilElection;
    simulation.driver().after(LOOK_EVERY, () -> look(left.minus(LOOK_EVERY)));
  }

  private void elect() {
    List<CatalogHost> able = members.stream().filter(this::hasMajority).toList();
    if (!able.isEmpty()) {
      term++;
      leader = able.get(simulation.random().nextInt(able.size()));
    }
  }
}
