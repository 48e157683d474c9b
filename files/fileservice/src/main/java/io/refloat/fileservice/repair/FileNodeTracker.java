package io.refloat.fileservice.repair;

import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.raft.CatalogLeadership;
import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.NodeTable;
import io.refloat.fileservice.copysets.Copysets;
import io.refloat.protocol.files.Retirement;
import io.refloat.protocol.files.group.Command;
import io.refloat.protocol.files.group.CountAbsence;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Adds time to what the catalog knows of the file nodes. Thread-safe. */
final class FileNodeTracker {
  /** A node that has just died probably took servers along, whose recovery needs the network. */
  private static final Duration QUIET_AFTER_A_DEATH = Duration.ofSeconds(3);

  private final CatalogLeadership leadership;
  private final CatalogState state;
  private final Duration replaceAfter;
  private final Environment environment;
  private final Set<String> answered = ConcurrentHashMap.newKeySet();
  private FileNodeSnapshot fleet;
  private List<NodeRecord> dead;
  private long quietSinceNanos;

  FileNodeTracker(CatalogLeadership leadership, Duration replaceAfter, Environment environment) {
    this.leadership = leadership;
    this.state = leadership.state();
    this.replaceAfter = replaceAfter;
    this.environment = environment;
    this.fleet = FileNodeSnapshot.of(state.nodes(), state.copysets(), Set.of(), Set.of());
    this.dead = deadIn(fleet.table());
    // A death that the last leader saw just before its own may still be being recovered from.
    boolean lately =
        dead.stream()
            .anyMatch(
                node ->
                    !node.isLeaving()
                        && state.absenceOf(node.name()).compareTo(QUIET_AFTER_A_DEATH) < 0);
    this.quietSinceNanos = environment.nanos() - (lately ? 0 : 2 * QUIET_AFTER_A_DEATH.toNanos());
  }

  /** How long a dead node is waited for, unless it is retiring. */
  Duration waitFor() {
    return state.repairPolicy().waitFor().orElse(replaceAfter);
  }

  synchronized FileNodeSnapshot current() {
    NodeTable table = state.nodes();
    if (table.version() != fleet.table().version()) {
      noteDeaths(deadIn(table));
    }
    Set<String> givenUp = deadThat(this::isGivenUp);
    Set<String> silent = deadThat(this::isSilent);
    Copysets copysets = state.copysets();
    if (!fleet.isSameAs(table, copysets, givenUp, silent)) {
      fleet = FileNodeSnapshot.of(table, copysets, givenUp, silent);
    }
    return fleet;
  }

  /**
   * A node that cannot call out sends no heartbeat, and may yet serve its copies. One whose disk is
   * dead would answer for ever, and one that has retired has no copies.
   */
  void callTheDead(NodeCalls calls) {
    for (NodeRecord node : deadIn(state.nodes())) {
      if (!node.diskDead() && node.retirement() != Retirement.RETIRED) {
        calls.ping(node).thenRun(() -> answered.add(node.name()));
      }
    }
  }

  void heardOf(String node) {
    answered.add(node);
  }

  /** Logs that time has passed and who has answered, unless all the dead have long been silent. */
  void countAbsence(Duration passed) {
    List<String> heard = answered.stream().sorted().toList();
    heard.forEach(answered::remove);
    if (!heard.isEmpty() || !deadIn(state.nodes()).stream().allMatch(this::isSilent)) {
      leadership.submit(
          Command.newBuilder()
              .setCountAbsence(
                  CountAbsence.newBuilder()
                      .setMillis((int) passed.toMillis())
                      .addAllAnswered(heard)));
    }
  }

  /** Whether repair should begin nothing now. However many nodes die, it gets half of the time. */
  synchronized boolean isQuietTime() {
    return environment.since(quietSinceNanos).compareTo(QUIET_AFTER_A_DEATH) < 0;
  }

  synchronized void expectRecovery() {
    if (environment.since(quietSinceNanos).compareTo(QUIET_AFTER_A_DEATH.multipliedBy(2)) >= 0) {
      quietSinceNanos = environment.nanos();
    }
  }

  private boolean isGivenUp(NodeRecord node) {
    return state.absenceOf(node.name()).compareTo(waitFor()) >= 0;
  }

  private boolean isSilent(NodeRecord node) {
    return state.silenceOf(node.name()).compareTo(waitFor()) >= 0;
  }

  private Set<String> deadThat(Predicate<NodeRecord> wanted) {
    return dead.stream().filter(wanted).map(NodeRecord::name).collect(Collectors.toSet());
  }

  private void noteDeaths(List<NodeRecord> deadNow) {
    if (!Set.copyOf(dead).containsAll(deadNow)) {
      expectRecovery();
    }
    dead = deadNow;
  }

  private static List<NodeRecord> deadIn(NodeTable table) {
    return table.all().stream().filter(node -> !node.alive()).toList();
  }
}
