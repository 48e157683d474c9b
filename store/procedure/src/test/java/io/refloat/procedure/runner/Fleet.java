package io.refloat.procedure.runner;

import io.refloat.procedure.Engine;
import io.refloat.procedure.Leader;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.lab.Lab;
import io.refloat.procedure.lab.LabDomain;
import io.refloat.procedure.log.ProcedureLogPaths;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Simulated processes on one storage, whose effects are recorded and answered. */
final class Fleet {
  private static final RunnerSettings DEFAULTS = RunnerSettings.named("any");
  static final ProcedureLogPaths LAYOUT = DEFAULTS.layout();

  final MemoryStorage storage;
  final List<String> effects = new ArrayList<>();

  private final Simulation simulation;
  private final long snapshotEvery;
  private final LabDomain domain;

  /** One process. */
  record Member(SimulatedNode node, MemoryStorage storage, Runner<Lab, String, String> runner) {
    boolean isActive() {
      return runner.status().active();
    }

    long generation() {
      return runner.status().generation();
    }

    <R> R transact(Function<Transaction<Lab, String, String>, R> work)
        throws InterruptedException, ExecutionException {
      return runner.whenActive().get().transact(work).get();
    }

    void note(String note) throws InterruptedException, ExecutionException {
      transact(noting(note));
    }

    List<String> notes() throws InterruptedException, ExecutionException {
      return transact(transaction -> transaction.state().notes());
    }
  }

  Fleet(Simulation simulation) {
    this(simulation, DEFAULTS.snapshotEvery());
  }

  Fleet(Simulation simulation, long snapshotEvery) {
    this(simulation, snapshotEvery, new LabDomain());
  }

  Fleet(Simulation simulation, long snapshotEvery, LabDomain domain) {
    this.domain = domain;
    this.simulation = simulation;
    this.snapshotEvery = snapshotEvery;
    this.storage = new MemoryStorage(simulation.driver());
  }

  static Function<Transaction<Lab, String, String>, Boolean> noting(String note) {
    return transaction -> {
      transaction.change(note);
      return true;
    };
  }

  Member start(String name) {
    return start(name, node -> Faults.random(node, Duration.ofMillis(1), 0));
  }

  Member start(String name, Function<SimulatedNode, Faults> faults) {
    SimulatedNode node = simulation.node(name);
    MemoryStorage own = storage.connect(node);
    own.inject(faults.apply(node));
    return new Member(
        node,
        own,
        Runner.start(
            node,
            own,
            domain,
            this::lead,
            RunnerSettings.named(name).withSnapshotEvery(snapshotEvery)));
  }

  /** Starts a process, and lets it become active with one note. */
  Member startActive(String name) throws InterruptedException, ExecutionException {
    Member member = start(name);
    member.note("by " + name);
    return member;
  }

  /** Starts a process, and lets it catch up. */
  Member startStandby(String name) throws InterruptedException {
    Member member = start(name);
    pass(Duration.ofSeconds(1));
    return member;
  }

  /** In both logs. */
  void damageEntry(long generation, long entry, UnaryOperator<byte[]> damage) {
    LAYOUT.logsOf(generation).forEach(path -> storage.damageEntry(path, entry, damage));
  }

  void pass(Duration time) throws InterruptedException {
    simulation.driver().sleep(time);
  }

  private Leader<Lab, String, String> lead(Engine<Lab, String, String> engine) {
    return sent -> {
      effects.addAll(sent);
      sent.forEach(effect -> engine.post(transaction -> transaction.change("did " + effect)));
    };
  }
}
