package io.refloat.drill.chaos;

import io.refloat.drill.DrillRun;
import io.refloat.drill.chaos.Lookout.Moment;
import io.refloat.drill.chaos.ServerWatch.Work;
import io.refloat.drill.history.Outage;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Canaries;
import io.refloat.drill.load.Load;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * A run of overlapping faults. At its end, those that leave enough to serve with are held until
 * every shard has answered, so that the cluster cannot pass by waiting them out.
 */
final class Storm {
  private static final int MOST_AT_ONCE = 4;
  private static final int FAULTS_PER_STALK = 3;
  private static final Duration TICK = Duration.ofMillis(10);
  private static final Duration SHORTEST_GAP = Duration.ofMillis(200);
  private static final Duration LONGEST_GAP = Duration.ofSeconds(6);
  private static final Duration LONGEST_AMBUSH = Duration.ofSeconds(2);
  private static final Duration LONGEST_STRAGGLE = Duration.ofSeconds(6);
  private static final Duration FOR_GOOD = Duration.ofDays(1);
  private static final Duration BACK_WITHIN = Duration.ofSeconds(60);

  /** For those that are on their way, or come from a server that has no canary. */
  private static final Duration LAST_REFUSALS = Duration.ofSeconds(2);

  private static final List<Moment> AMBUSHES =
      List.of(Moment.ANY, Moment.RECOVERY, Moment.RECOVERY, Moment.OPERATION, Moment.TAKEOVER);

  /** What all the storms of a drill work with. */
  record Parts(
      DrillRun run, Load load, Lookout lookout, Dice dice, Troubles troubles, Tally tally) {}

  private record Ending(long dueNanos, Fault fault) {}

  private final DrillRun run;
  private final Load load;
  private final Parts parts;
  private final List<Node> weakDisks;
  private final Damage damage;
  private final RoomWatch room;
  private final Canaries canaries;
  private final Queue<Ending> endings =
      new PriorityQueue<>(Comparator.comparingLong(Ending::dueNanos));
  private long accountedUntil;
  private boolean mayHaveRefused;

  /** Begins on a whole cluster. Only {@code weakDisks} may lose what they have synced. */
  Storm(Parts parts, Layout layout, List<Node> weakDisks) {
    this.parts = parts;
    this.run = parts.run();
    this.load = parts.load();
    this.weakDisks = weakDisks;
    this.damage = new Damage(layout);
    this.room = new RoomWatch(layout);
    load.setbacks().expectFullDisksWhile(() -> room.mayLackRoom(load.now()));
    this.canaries = load.plantCanaries(load.shards().stream().map(Load::rowsOf).toList());
  }

  /** The weak file node's disk dies now, and stays dead through the storm. */
  void loseADisk() throws IOException, InterruptedException {
    strike(new Fault(Harm.DEAD_DISK, weakDisks.subList(0, 1), FOR_GOOD, List.of(), FOR_GOOD));
  }

  /** Ends what {@link #rage} has left. */
  void replaceDeadDisk() throws IOException, InterruptedException {
    while (!endings.isEmpty()) {
      end(endings.remove().fault());
    }
  }

  /** Returns with no fault in force but a dead disk, though nodes may still be starting. */
  void rage(Duration length) throws IOException, InterruptedException {
    long end = load.now() + length.toNanos();
    while (load.now() < end && run.violations().isEmpty()) {
      pass(parts.dice().between(SHORTEST_GAP, LONGEST_GAP), () -> false);
      pass(length, () -> parts.troubles().inForce().size() < MOST_AT_ONCE);
      if (parts.dice().oneIn(FAULTS_PER_STALK)) {
        stalk(parts.dice().anyOf(List.of(Work.values())));
      }
      lieInWait();
      strike(parts.dice().fault(weakDisks));
    }
    while (!damage.leavesEnoughToServe()) {
      end(endings.remove().fault());
    }
    demandService();
    while (!endings.isEmpty() && endings.element().fault().harm() != Harm.DEAD_DISK) {
      end(endings.remove().fault());
    }
  }

  /** For a cluster that is whole again. From then on, nothing may be refused for lack of room. */
  void demandRoom() throws IOException, InterruptedException {
    if (mayHaveRefused) {
      demandService();
      pass(LAST_REFUSALS, () -> false);
    }
    load.setbacks().expectFullDisks(false);
  }

  boolean spoiltTheDiskOf(Node node) {
    return damage.spoiltTheDiskOf(node);
  }

  /** Recoveries are too brief to be met by chance, so a server is killed to bring one about. */
  private void lieInWait() throws IOException, InterruptedException {
    Moment moment = parts.dice().anyOf(AMBUSHES);
    if (moment == Moment.RECOVERY && !parts.lookout().sees(moment)) {
      strike(parts.dice().briefDeathOfAServer());
    }
    pass(LONGEST_AMBUSH, () -> parts.lookout().sees(moment));
  }

  /** Strikes a server as soon as it says that it is at this work, on top of the faults drawn. */
  private void stalk(Work work) throws IOException, InterruptedException {
    if (work == Work.LOAD) {
      strike(parts.dice().briefDeathOfAServer());
    }
    var found = new ArrayList<Node>();
    pass(LONGEST_AMBUSH, () -> parts.lookout().servers().findAt(work).map(found::add).isPresent());
    for (Node server : found) {
      Fault loss = parts.dice().lossOf(server);
      strike(loss);
      note(server + " was in a " + work);
      parts.tally().struckAt(work, loss.harm());
    }
  }

  private void strike(Fault fault) throws IOException, InterruptedException {
    if (fault.harm().spoilsDisk()) {
      endEarlierHarmToDisks();
    }
    List<Moment> during = parts.tally().count(fault, parts.lookout());
    note("begins " + fault + (during.isEmpty() ? "" : ", during " + during));
    for (Fault part : partsOf(fault)) {
      room.update(
          Stream.concat(parts.troubles().inForce().stream(), Stream.of(part)).toList(), load.now());
      mayHaveRefused |= load.setbacks().disksMayBeFull();
      parts.troubles().begin(part);
      endings.add(new Ending(load.now() + part.length().toNanos(), part));
    }
    account();
  }

  /** When power returns, each node takes its own time to boot. */
  private List<Fault> partsOf(Fault fault) {
    if (!fault.harm().cutsPower()) {
      return List.of(fault);
    }
    List<Node> late = fault.victims().stream().filter(_ -> parts.dice().oneIn(3)).toList();
    Duration longer = fault.length().plus(parts.dice().between(SHORTEST_GAP, LONGEST_STRAGGLE));
    return List.of(fault, new Fault(Harm.KILL, late, longer, List.of(), Duration.ZERO));
  }

  /** A disk has room for only one remembered state. */
  private void endEarlierHarmToDisks() throws IOException, InterruptedException {
    for (Ending ending : List.copyOf(endings)) {
      if (ending.fault().harm() == Harm.ROLLED_BACK_DISK) {
        endings.remove(ending);
        end(ending.fault());
      }
    }
  }

  private void end(Fault fault) throws IOException, InterruptedException {
    note("ends " + fault.harm().label() + " of " + fault.victims());
    parts.troubles().end(fault);
    account();
  }

  /** Excuses the time since the last change of faults, if they left too little to serve with. */
  private void account() {
    var sinceLast = new Window(accountedUntil, load.now());
    if (!damage.leavesEnoughToServe()) {
      load.excuseOutages(sinceLast);
      parts.tally().excused(sinceLast.length());
    }
    accountedUntil = sinceLast.to();
    damage.update(parts.troubles().inForce());
    room.update(parts.troubles().inForce(), load.now());
  }

  /** Lets time pass until {@code enough} or for {@code longest}, ending faults as they fall due. */
  private void pass(Duration longest, BooleanSupplier enough)
      throws IOException, InterruptedException {
    long until = load.now() + longest.toNanos();
    while (load.now() < until && !enough.getAsBoolean()) {
      if (!endings.isEmpty() && endings.element().dueNanos() <= load.now()) {
        end(endings.remove().fault());
      }
      parts.troubles().checkForExits();
      Thread.sleep(TICK);
    }
  }

  private void demandService() throws IOException, InterruptedException {
    List<Fault> held = parts.troubles().inForce();
    note("every shard must answer, despite " + held);
    List<CompletableFuture<Outage>> probes = canaries.probe();
    while (!probes.stream().allMatch(CompletableFuture::isDone)) {
      parts.troubles().checkForExits();
      Thread.sleep(TICK);
    }
    Duration longest =
        probes.stream()
            .map(probe -> probe.join().window().length())
            .max(Comparator.naturalOrder())
            .orElseThrow();
    note("the last shard took " + longest.toMillis() + " ms");
    parts.tally().served(longest);
    if (longest.compareTo(BACK_WITHIN) > 0) {
      run.violations()
          .add(
              "a shard was offline for %d s with enough left to serve, under %s"
                  .formatted(longest.toSeconds(), held));
    }
  }

  /** Gives the time on the history's clock, which is the one that violations quote. */
  private void note(String event) {
    run.step("at %.3f s %s".formatted(load.now() / 1e9, event));
  }
}
