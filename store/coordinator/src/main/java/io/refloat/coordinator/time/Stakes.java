package io.refloat.coordinator.time;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FamilyDescriptor;
import java.util.Set;
import java.util.stream.Collectors;

/** What a step of the time would mean for the tables. It is asked only when one may be due. */
interface Stakes {
  /** Whether the cluster has never had a table. */
  boolean isUnused();

  /**
   * Whether the end of a raised limit on age is settled, but may not have reached every server. One
   * that it has not reached still stores puts under that limit, which would hide them if their
   * timestamps went back.
   */
  boolean forbidStepBack();

  /** The limits on age by which cells now expire, in microseconds. */
  Set<Long> ages();

  static Stakes in(ClusterState state) {
    return new Stakes() {
      @Override
      public boolean isUnused() {
        return state.counters().table() == 0;
      }

      @Override
      public boolean forbidStepBack() {
        return state.tables().stream()
            .anyMatch(table -> !table.isSchemaSpread() && table.schema().hasEndedLimitsOnAge());
      }

      @Override
      public Set<Long> ages() {
        return state.tables().stream()
            .flatMap(table -> table.schema().families().stream())
            .flatMap(FamilyDescriptor::agesInForce)
            .collect(Collectors.toSet());
      }
    };
  }
}
