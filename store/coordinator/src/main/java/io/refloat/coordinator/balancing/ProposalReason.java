package io.refloat.coordinator.balancing;

import io.refloat.coordinator.state.Automation;
import java.util.Locale;

/** Why the cluster submits an operation. The first come first. */
enum ProposalReason {
  DRAIN,
  SPLIT,
  BALANCE,
  MERGE;

  static ProposalReason of(Automation automation) {
    return switch (automation) {
      case BALANCE -> BALANCE;
      case SPLIT -> SPLIT;
      case MERGE -> MERGE;
    };
  }

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** For the record of who submitted what. */
  String submitter() {
    return "cluster (" + label() + ")";
  }
}
