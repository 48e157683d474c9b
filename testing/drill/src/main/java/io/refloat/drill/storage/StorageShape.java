package io.refloat.drill.storage;

import io.refloat.drill.storage.Fault.Harm;
import io.refloat.drill.storage.Fault.Target;
import io.refloat.drill.storage.workload.Workload;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** How big a storage drill is. */
public enum StorageShape {
  /** Each harm once, under a load that two cores can carry. */
  SMALL,
  /** Each harm on each target. */
  STANDARD;

  /** Several times the longest fault, and the start of a whole cluster on a busy machine. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  ClusterShape cluster() {
    return switch (this) {
      case SMALL -> ClusterShape.storageOnly(4, 4);
      case STANDARD -> ClusterShape.storageOnly(5, 10);
    };
  }

  /** Nodes that are restarted every few seconds spend most of their time being compiled. */
  Tuning tuning() {
    return switch (this) {
      case SMALL -> Tuning.DEFAULTS.withJvmOptions(_ -> true, "-XX:TieredStopAtLevel=1");
      case STANDARD -> Tuning.DEFAULTS;
    };
  }

  Workload.Settings load() {
    return switch (this) {
      case SMALL ->
          new Workload.Settings(20, Duration.ofMillis(200), Duration.ofSeconds(8), PATIENCE);
      case STANDARD ->
          new Workload.Settings(24, Duration.ofMillis(20), Duration.ofSeconds(4), PATIENCE);
    };
  }

  /** The faults of one round. */
  List<Fault> faults() {
    return switch (this) {
      case SMALL ->
          List.of(
              new Fault(Harm.PAUSE, Target.FILE_NODE),
              new Fault(Harm.KILL, Target.CATALOG_MEMBER),
              new Fault(Harm.WIPE, Target.RACK),
              new Fault(Harm.CORRUPT, Target.FILE_NODE),
              new Fault(Harm.RETURN_FIRST_AND_OLD, Target.RACK));
      case STANDARD -> everyFault();
    };
  }

  private static List<Fault> everyFault() {
    var faults = new ArrayList<Fault>();
    for (Harm harm : List.of(Harm.KILL, Harm.PAUSE, Harm.WIPE, Harm.ROLL_BACK, Harm.CORRUPT)) {
      for (Target target : List.of(Target.FILE_NODE, Target.CATALOG_MEMBER, Target.RACK)) {
        faults.add(new Fault(harm, target));
      }
    }
    faults.add(new Fault(Harm.KILL, Target.TWO_RACKS));
    faults.add(new Fault(Harm.PAUSE, Target.TWO_RACKS));
    faults.add(new Fault(Harm.PAUSE, Target.CATALOG_MAJORITY));
    faults.add(new Fault(Harm.KILL, Target.EVERYTHING));
    faults.add(new Fault(Harm.RETURN_FIRST_AND_OLD, Target.RACK));
    return faults;
  }
}
