package io.refloat.drill.rackloss;

import io.refloat.drill.load.LoadSchema;
import io.refloat.drill.load.Skew;
import io.refloat.drill.stage.DataAtRest;
import io.refloat.drill.stage.Leaders;
import io.refloat.drill.stage.NodeOptions;
import io.refloat.drill.stage.Shape;
import java.time.Duration;
import java.util.Optional;

/**
 * What a rack-loss drill does.
 *
 * @param sharedProbe whether the probe goes through the load's clients, and not one of its own
 */
public record RackLossPlan(
    Shape shape,
    LoadSchema schema,
    Data data,
    Log log,
    Loss loss,
    Rate rate,
    int clients,
    boolean sharedProbe,
    Timing timing,
    NodeOptions options) {
  /**
   * What each server has in files before its log is built.
   *
   * @param onlyOnLost whether the others have none
   */
  public record Data(int mb, boolean onlyOnLost) {
    public Data {
      DataAtRest.requireSize(mb);
    }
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

  /** What goes, how, and how many times in a row. */
  public record Loss(Extent extent, Fault fault, CoordinatorFate coordinator, int times) {
    /** A load has room for the fills of so many logs. */
    private static final int MOST_TIMES = 20;

    public Loss {
      if (extent == Extent.SERVER && coordinator.lostLeaders().hasTheCoordinator()) {
        throw new IllegalArgumentException("the coordinator can be lost only with a whole rack");
      }
      if (times < 1 || times > MOST_TIMES) {
        throw new IllegalArgumentException(
            "a drill has from 1 to %d losses, not %d".formatted(MOST_TIMES, times));
      }
    }

    public Loss(Extent extent, Fault fault, CoordinatorFate coordinator) {
      this(extent, fault, coordinator, 1);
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
    /** The nodes run on, and their packets are dropped. A frozen node's kernel still takes them. */
    CUT,
    /** By somebody else's hand. */
    OUTSIDE
  }

  /** What becomes of the active coordinator. */
  public enum CoordinatorFate {
    SPARED,
    LOST_WITH_THE_RACK,
    /** The rack also holds the leader of the catalog, which otherwise it does not. */
    LOST_WITH_THE_CATALOG_LEADER,
    KILLED_IN_MID_RECOVERY,
    /** Up to whoever causes the fault. The figures show what happened. */
    NOT_KNOWN;

    Leaders.Held lostLeaders() {
      return switch (this) {
        case LOST_WITH_THE_RACK -> Leaders.Held.COORDINATOR;
        case LOST_WITH_THE_CATALOG_LEADER -> Leaders.Held.BOTH;
        case SPARED, KILLED_IN_MID_RECOVERY, NOT_KNOWN -> Leaders.Held.NOT_THE_COORDINATOR;
      };
    }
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
   * @param warmUp between the building of the log and the fault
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
        LoadSchema.KEPT_FOR_A_WEEK,
        new Data(0, false),
        Log.of(shape),
        new Loss(Extent.RACK, Fault.SILENT, coordinator),
        new Rate.OfTheShape(),
        1,
        false,
        Timing.of(shape),
        NodeOptions.NONE);
  }
}
