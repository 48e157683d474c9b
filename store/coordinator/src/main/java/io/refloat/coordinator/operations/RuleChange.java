package io.refloat.coordinator.operations;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.protocol.tenants.TenantRules;
import java.util.Optional;

/** What one kind of edit does. It runs on the core's thread. */
interface RuleChange {
  /** Asked when it is submitted, and again just before it is applied. */
  default Optional<Refusal> refusal(ClusterState state) {
    return Optional.empty();
  }

  /** It leaves the stamp as it is. */
  TenantRules appliedTo(TenantRules rules);

  /** For the list of operations and the log, which add who asked. */
  String description();
}
