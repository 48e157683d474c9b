package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.Wire;
import io.refloat.coordinator.placement.Muster;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.DeadLog;
import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.Server;
import io.refloat.protocol.control.CommandRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells heirs how to read each dead log. Every heir reads a short tail itself. The survivors take
 * the stretches of a long one in turn, so that each is read once however many heirs there are.
 * Heirs are told the same for as long as the splitters live. Nothing depends on that but the work
 * saved, so a successor need not know of it.
 */
public final class TailPlans {
  /** Each is one more connection for every heir. */
  private static final int MOST_SPLITTERS = 64;

  private final Muster muster;
  private final long shortTailBytes;
  private final Map<Incarnation, List<Server>> splitters = new HashMap<>();
  private long turn;

  public TailPlans(Muster muster, long shortTailBytes) {
    this.muster = muster;
    this.shortTailBytes = shortTailBytes;
  }

  /** Forgets who splits a server's log, unless some shard still has a bequest in it. */
  public void follow(ClusterState state, Incarnation server) {
    if (state.deadLog(server).isEmpty()) {
      splitters.remove(server);
    }
  }

  /** Adds all that an heir needs in order to find its edits in the log of {@code dead}. */
  void describe(ClusterState state, Incarnation dead, CommandRequest.Builder request) {
    DeadLog log = state.deadLog(dead).orElseThrow();
    var message = Wire.deadLog(log, splittersOf(state, log)).toBuilder();
    state
        .manifests()
        .of(dead)
        .map(last -> Wire.place(last.place()))
        .ifPresent(message::setManifest);
    request.addDeadLogs(message);
  }

  private List<Server> splittersOf(ClusterState state, DeadLog log) {
    if (log.tailBytes() <= shortTailBytes) {
      return List.of();
    }
    List<Server> chosen =
        splitters.computeIfAbsent(log.server(), _ -> takeTurns(state, log.tail().size()));
    chosen.replaceAll(splitter -> livingInPlaceOf(state, splitter));
    return chosen;
  }

  private Server livingInPlaceOf(ClusterState state, Server splitter) {
    return state.servers().isLiving(splitter.incarnation())
        ? splitter
        : takeTurns(state, 1).stream().findAny().orElse(splitter);
  }

  /** The next log begins where this one ends, so that all survivors get the same share. */
  private List<Server> takeTurns(ClusterState state, int stretches) {
    List<Server> present = muster.present(state);
    int count = Math.min(stretches, Math.min(present.size(), MOST_SPLITTERS));
    var chosen = new ArrayList<Server>();
    for (int i = 0; i < count; i++) {
      chosen.add(present.get(Math.floorMod(turn + i, present.size())));
    }
    turn += count == present.size() ? stretches : count;
    return chosen;
  }
}
