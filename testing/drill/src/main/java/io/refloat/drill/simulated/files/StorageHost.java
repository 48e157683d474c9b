package io.refloat.drill.simulated.files;

import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.io.IOException;

/** A machine that runs one process of the file service, again and again. */
abstract class StorageHost {
  final Simulation simulation;
  final String name;
  final String rack;
  private SimulatedNode process;

  StorageHost(Simulation simulation, String name, String rack) {
    this.simulation = simulation;
    this.name = name;
    this.rack = rack;
    this.process = simulation.node(name);
  }

  /** The latest, which may be dead. */
  final SimulatedNode process() {
    return process;
  }

  /** Returns at once. The last process must be dead. */
  final void start() {
    SimulatedNode fresh = simulation.node(name);
    process = fresh;
    fresh.start("main", programOf(fresh));
  }

  void kill() throws IOException {
    process.kill();
  }

  /** Nobody is told, until the host is reconnected. */
  void losePower() throws IOException {
    simulation.links().isolate(name);
    kill();
  }

  abstract Runnable programOf(SimulatedNode fresh);

  @Override
  public final String toString() {
    return name;
  }
}
