package io.refloat.drill.rackloss;

import io.refloat.drill.load.Skew;
import io.refloat.drill.stage.DataAtRest;
import io.refloat.drill.stage.NodeOptions;
import io.refloat.drill.stage.Shape;
import java.time.Duration;
import java.util.Optional;

/**
 * What a rack-loss drill does.
 *
 * @param dataMb what each server has in files before its log is built
 */
public record RackLossPlan(
    Shape shape,
    int dataMb,
    Log log,
    Loss loss,
    Rate rate,
    int clients,
    Timing timing,
    NodeOptions options) {
  public RackLossPlan {
    DataAtRest.requireSize(dataMb);
  }

  /**
   * The unflushed log of each lost server.
   *
   * @param hotShardPercent how much of it one shard holds, if not what the skew gives
   * @param unsplit whether nothing may be split ahead of the fault
   */
  public record Log(int mb, Skew skew, Optional<Integer> hotShardPercent, boolean unsplit) {
    public Log {
      if (mb < 1 || mb > 16_384) {
        throw new IllegalArgumentException("the log of a server is from 1 to 16384 MB, not " + mb);
      }
      if (hotShardPercent.filter(percent -> percent < 20 || percent > 99).isPresent()) {
        throw new IllegalArgumentException("a hot shard holds from 20 to 99 percent of a log");
      }
    }

    public static Log of(Shape shape) {
      Skew skew = shape == Shape.SMALL ? Skew.ZIPF : Skew.LOG_NORMAL;
      return new Log(shape.logMb(), skew, Optional.empty(), false);
    }
  }

  /** What goes, and how. */
  public record Loss(Extent extent, Fault fault, CoordinatorFate coordinator) {
    public Loss {
      if (extent == Extent.SERVER && coordinator == CoordinatorFate.LOST_WITH_THE_RACK) {
        throw new IllegalArgumentException("the coordinator can be lost only with a whole rack");
      }
    }
  }

  /** How much is lost. */
  public enum Extent {
    RACK,
    /** One server's process, and not the file node beside it. */
    SERVER
  }

  /** How it goes. */
  public enum Fault {
    /** Frozen, as by lost power: no connection is reset. */
    SILENT,
    KILL,
    /** By somebody else's hand. */
    OUTSIDE
  }

  /** What becomes of the active coordinator. */
  public enum CoordinatorFate {
    SPARED,
    LOST_WITH_THE_RACK,
    KILLED_IN_MID_RECOVERY,
    /** Up to whoever causes the fault. The figures show what happened. */
    NOT_KNOWN
  }

  /** The live load. */
  public sealed interface Rate {
    record OfTheShape() implements Rate {}

    record Fixed(int writesPerSecond) implements Rate {
      public Fixed {
        if (writesPerSecond < 1) {
          throw new IllegalArgumentException("the live load is at least one write a second");
        }
      }
    }

    /** A part of the highest load that another cluster of this shape is first found to hold. */
    record OfCapacity(int percent) implements Rate {
      public OfCapacity {
        if (percent < 2 || percent > 100) {
          throw new IllegalArgumentException("the load is from 2 to 100 percent, not " + percent);
        }
      }
    }
  }

  /**
   * How long the live load runs.
   *
   * @param warmUp before the fault. With a fault from outside it may begin while the log is built
   * @param observe between the last shard's coming back and the lost nodes' return
   */
  public record Timing(Duration warmUp, Duration observe) {
    private static final Duration SHORTEST = Duration.ofSeconds(4);

    public Timing {
      if (warmUp.compareTo(SHORTEST) < 0 || observe.compareTo(SHORTEST) < 0) {
        throw new IllegalArgumentException("the warm-up and the observing take at least 4s each");
      }
    }

    public static Timing of(Shape shape) {
      return shape == Shape.TINY
          ? new Timing(SHORTEST, SHORTEST)
          : new Timing(Duration.ofSeconds(10), Duration.ofSeconds(15));
    }
  }

  /** The silent loss of a rack, with all else as usual for the shape. */
  public static RackLossPlan of(Shape shape, CoordinatorFate coordinator) {
    return new RackLossPlan(
        shape,
        0,
        Log.of(shape),
        new Loss(Extent.RACK, Fault.SILENT, coordinator),
        new Rate.OfTheShape(),
        1,
        Timing.of(shape),
        NodeOptions.NONE);
  }
}
