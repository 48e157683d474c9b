package io.refloat.drill.rackloss;

import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.stage.Shape;
import java.util.Optional;

/**
 * What a rack-loss drill does.
 *
 * @param logMb the unflushed log of each lost server, in MiB
 * @param unsplit whether nothing may be split ahead of the fault
 * @param writesPerSecond the live load, if not the shape's own
 */
public record RackLossPlan(
    Shape shape,
    int logMb,
    Fault fault,
    CoordinatorFate coordinator,
    boolean unsplit,
    Optional<Integer> writesPerSecond) {
  /** How the rack goes. */
  public enum Fault {
    /** Frozen, as by lost power: no connection is reset. */
    SILENT,
    KILL
  }

  /** What becomes of the active coordinator. */
  public enum CoordinatorFate {
    SPARED,
    LOST_WITH_THE_RACK,
    KILLED_IN_MID_RECOVERY
  }

  public RackLossPlan {
    if (logMb < 1 || logMb > 16_384) {
      throw new IllegalArgumentException("the log of a server is from 1 to 16384 MB, not " + logMb);
    }
  }

  /** A silent loss that spares the coordinator. */
  public static RackLossPlan of(Shape shape) {
    return new RackLossPlan(
        shape, shape.logMb(), Fault.SILENT, CoordinatorFate.SPARED, false, Optional.empty());
  }

  public RackLossPlan with(CoordinatorFate fate) {
    return new RackLossPlan(shape, logMb, fault, fate, unsplit, writesPerSecond);
  }

  LoadPlan load(long seed) {
    LoadPlan usual = shape.load(seed);
    return writesPerSecond.map(usual::withWritesPerSecond).orElse(usual);
  }
}
