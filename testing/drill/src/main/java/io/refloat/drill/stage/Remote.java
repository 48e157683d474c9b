package io.refloat.drill.stage;

import io.refloat.drill.Drill.Findings;
import io.refloat.drill.DrillRun;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.members.Roster;
import io.refloat.drill.members.Team;
import io.refloat.environment.Environment;
import io.refloat.localcluster.CoordinatorView;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.admin.ServerStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A cluster that somebody else runs, and the members that put load on it.
 *
 * @param servers how many it must have, so that no drill begins on a cluster that is half up
 * @param scratch where this member keeps its history, at 50 bytes a request
 */
public record Remote(List<Address> coordinators, int servers, Roster roster, Path scratch) {
  private static final Duration TO_COME_UP = Duration.ofMinutes(2);
  private static final Duration FOR_ONE_MORE = Duration.ofSeconds(15);
  private static final Duration POLL = Duration.ofSeconds(1);

  public Remote {
    if (servers < 1) {
      throw new IllegalArgumentException("a cluster has at least one server, not " + servers);
    }
  }

  /** What one member does. */
  public interface Act {
    Findings on(Session session) throws Exception;
  }

  /**
   * Meets the other members, waits for the cluster, creates the load's table, and acts.
   *
   * @param terms the rest of the drill's plan, on which all members must agree too
   */
  public Findings perform(DrillRun run, LoadPlan plan, Record terms, Act act) throws Exception {
    return perform(run, plan, terms, servers, act);
  }

  /** The same, but it begins with as few as {@code fewest} servers once no more seem to come. */
  public Findings perform(DrillRun run, LoadPlan plan, Record terms, int fewest, Act act)
      throws Exception {
    Session.requireDescriptors(run, plan.clients(), servers + coordinators.size());
    try (var network = new GrpcNetwork()) {
      run.step("meeting the other members, if any");
      return Team.convene(
          Environment.system(),
          network,
          roster,
          team -> {
            team.agree("the seed", Long.toString(run.seed()));
            team.agree("the plan", List.of(servers, plan, terms).toString());
            if (team.isFirst()) {
              awaitServers(run, network, fewest);
            }
            team.meet("a cluster that is up");
            try (var session = new Session(run, coordinators, scratch, plan, team);
                var _ = new Ticker(run, session.load(), team)) {
              return act.on(session);
            }
          });
    }
  }

  private void awaitServers(DrillRun run, Network network, int fewest) throws InterruptedException {
    String said = "";
    long most = 0;
    long roseAt = System.nanoTime();
    for (long start = System.nanoTime(); ; Thread.sleep(POLL)) {
      Optional<Long> live =
          CoordinatorView.ask(network, coordinators, POLL)
              .status()
              .map(status -> status.getServersList().stream().filter(Remote::isLive).count());
      long now = live.orElse(0L);
      if (now > most) {
        most = now;
        roseAt = System.nanoTime();
      }
      boolean hasSettled = System.nanoTime() - roseAt > FOR_ONE_MORE.toNanos();
      if (now == servers || (hasSettled && now >= fewest && now < servers)) {
        return;
      }
      String state =
          live.map(count -> count + " servers are live, and the drill was told of " + servers)
              .orElse("no coordinator of " + coordinators + " is active");
      if (now > servers || System.nanoTime() - start > TO_COME_UP.toNanos()) {
        throw new IllegalStateException(state);
      }
      if (!state.equals(said)) {
        run.step("waiting: " + state);
        said = state;
      }
    }
  }

  private static boolean isLive(ServerStatus server) {
    return server.getState() == ServerStatus.State.LIVE;
  }
}
