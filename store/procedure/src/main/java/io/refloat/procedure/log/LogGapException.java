package io.refloat.procedure.log;

/** Storage has answered, but an entry is damaged or missing. Bad disks explain that. */
final class LogGapException extends RuntimeException {
  LogGapException(String message) {
    super(message);
  }
}
