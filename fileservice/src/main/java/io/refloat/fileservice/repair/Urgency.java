package io.refloat.fileservice.repair;

/** Why a copy is made, most urgent first. */
enum Urgency {
  /** The segment has at most one sound copy. */
  LAST_COPY,
  MISSING_COPY,
  /** It has three, but one rack's loss would take two. */
  SHARED_RACK
}
