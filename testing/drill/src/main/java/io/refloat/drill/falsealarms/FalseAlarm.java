package io.refloat.drill.falsealarms;

import io.refloat.drill.stage.Leaders;
import java.time.Duration;
import java.util.Locale;

/** The cases of the drill. Each falls on one rack, or on some of its nodes, unless it says not. */
public enum FalseAlarm {
  /** Always for 1.5 s. */
  SERVER_PAUSE,
  /** Of the active one. */
  COORDINATOR_PAUSE,
  /** Of every node, for twice the stall, which is longer than any one may be silent. */
  CLUSTER_PAUSE,
  /** One server loses a tenth of its packets, each way. */
  LOSSY_LINK,
  /** Every node of the rack at once, again and again. */
  FULL_COLLECTIONS,
  /** The rack's servers are also written to as fast as they take it. */
  HEAVY_LOAD,
  RACK_PAUSE,
  /** All packets are dropped, as by a switch that stalls. */
  RACK_CUT,
  /** The rack has the active coordinator and the catalog's leader. */
  LEADERS_PAUSE,
  LEADERS_CUT,
  /** Brief cuts, one after another. */
  FLAPPING_RACK,
  /** A brief pause, and soon afterwards the silent loss of the same rack. */
  LOSS_AFTER_FALSE_ALARM;

  /** Longer than a detector can wait if shards are to be back in half a second. */
  static final Duration BRIEF_STALL = Duration.ofMillis(500);

  private static final Duration AIM_BEYOND_THE_STALL = Duration.ofMillis(500);

  Leaders.Held leadersInTheRack() {
    return switch (this) {
      case COORDINATOR_PAUSE -> Leaders.Held.COORDINATOR;
      case LEADERS_PAUSE, LEADERS_CUT -> Leaders.Held.BOTH;
      case SERVER_PAUSE,
          CLUSTER_PAUSE,
          LOSSY_LINK,
          FULL_COLLECTIONS,
          HEAVY_LOAD,
          RACK_PAUSE,
          RACK_CUT,
          FLAPPING_RACK,
          LOSS_AFTER_FALSE_ALARM ->
          Leaders.Held.NEITHER;
    };
  }

  /** Only a whole rack that is silent cannot be told from a lost one in time. */
  boolean mayEvictTheRack() {
    return switch (this) {
      case SERVER_PAUSE,
          COORDINATOR_PAUSE,
          CLUSTER_PAUSE,
          LOSSY_LINK,
          FULL_COLLECTIONS,
          HEAVY_LOAD ->
          false;
      case RACK_PAUSE,
          RACK_CUT,
          LEADERS_PAUSE,
          LEADERS_CUT,
          FLAPPING_RACK,
          LOSS_AFTER_FALSE_ALARM ->
          true;
    };
  }

  /** The longest wait that is aimed at, after a stall of this length. It is no promise. */
  static Duration targetAfter(Duration stall) {
    return stall.plus(AIM_BEYOND_THE_STALL);
  }

  /** As it is written on a command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
