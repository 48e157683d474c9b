package io.refloat.coordinator.detection;

import java.util.Locale;
import java.util.stream.Stream;

/**
 * Why a server is declared dead. The first four are proofs, and count at once. The others could
 * have an innocent explanation, so each is judged as a {@link EvictionRule}.
 */
public enum DeathCause {
  PROCESS_GONE("its process is gone"),
  INTERNAL_ERROR("gave up after an internal error"),
  RESIGNED("resigned"),
  REPLACED("another incarnation has taken its place"),
  SILENT("fell silent"),
  LOG_STALLED("cannot write its log"),
  NO_HEARTBEATS("it sends no heartbeats"),
  NO_CATALOG("cannot reach the catalog"),
  CANNOT_CLOSE("could not close a shard"),
  LOSES_LARGE_PACKETS("its link loses large packets"),
  NOT_JOINED("never finished joining"),
  UNRECORDED_SHARD("has a shard whose assignment was lost"),
  DENIED_SHARD("lacks a shard whose close was lost"),
  STARVED("gets too little processor time");

  /** As the procedure log records it, and as an operator reads it. */
  final String text;

  DeathCause(String text) {
    this.text = text;
  }

  /** Otherwise the server may be well, or ail for reasons that are none of its shards'. */
  boolean provesCrash() {
    return this == PROCESS_GONE || this == REPLACED || this == INTERNAL_ERROR;
  }

  /** The cause for an incarnation that its own process says is over. */
  public static DeathCause resignation(boolean byInternalError) {
    return byInternalError ? INTERNAL_ERROR : RESIGNED;
  }

  /** Whether nothing keeps a server with this trouble from joining again, and showing it anew. */
  boolean outlastsJoining() {
    return this == STARVED || this == LOSES_LARGE_PACKETS;
  }

  /** Whether a cause, as it is recorded, is one that a saturated machine would show. */
  public static boolean maySaySaturated(String text) {
    return Stream.of(SILENT, LOG_STALLED, NO_HEARTBEATS, CANNOT_CLOSE, STARVED)
        .anyMatch(it -> it.text.equals(text));
  }

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
