package io.refloat.coordinator.balancing;

import io.refloat.coordinator.state.Automation;
import java.util.Locale;

/** Why the cluster submits an operation. The first come first. */
enum ProposalReason {
  DRAIN,
  SLOW_SERVER,
  HOT_SHARD,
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

  /** Whether a server is to be emptied, whatever state it is in, and as soon as can be. */
  boolean empties() {
    return this == DRAIN || this == SLOW_SERVER;
  }

  /** Whether somebody waits for it, so that it need not go unnoticed. */
  boolean isUrgent() {
    return empties() || this == HOT_SHARD;
  }

  /** How many operations a server may have a part in, for one of this purpose to begin. */
  int mostPerServer() {
    return switch (this) {
      case SLOW_SERVER -> 64; // its clients suffer more by each moment than by a move
      case HOT_SHARD -> 16; // the same
      case DRAIN -> 4; // an operator waits
      case SPLIT, BALANCE, MERGE -> 2;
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
