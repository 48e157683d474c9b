package io.refloat.server.scheduling;

/** Each may wait for something else: writes for the log, and the others for storage or memory. */
public enum WorkKind {
  WRITE,
  GET,
  SCAN
}
