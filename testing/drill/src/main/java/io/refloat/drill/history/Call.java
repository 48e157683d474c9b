package io.refloat.drill.history;

/**
 * One request and its answer. Times are nanoseconds of {@link Recorder#now}.
 *
 * @param row for a scan, the first row that it covered
 * @param value what was put or read: a number that names one write, or {@link #ABSENT}. For a
 *     counter it is the count, and for a scan the last row that it covered
 * @param argument what a check-and-put expected; for a scan and its rows, a number that names it
 * @param due when an open loop wanted it sent, from which its latency counts
 */
public record Call(
    Kind kind,
    long row,
    long value,
    long argument,
    Outcome outcome,
    long due,
    long invoked,
    long returned)
    implements Timed {
  /** The value of a row that has no cells. */
  public static final long ABSENT = 0;

  /** The argument of a put or get that went straight to one server, which may well be dead. */
  public static final long STRAIGHT = -1;

  /** What was asked. */
  public enum Kind {
    PUT,
    DELETE,
    /** No request: the time within which a cell must expire. Its argument is the put's value. */
    EXPIRY,
    /** Always by one. */
    INCREMENT,
    CHECK_AND_PUT,
    GET,
    SCAN,
    /** What a scan showed of one row. */
    SCANNED;

    public boolean writes() {
      return this != GET && this != SCAN && this != SCANNED;
    }
  }

  /** What the client was told. */
  public enum Outcome {
    OK,
    /** A check-and-put found another value, and changed nothing. */
    NOT_MET,
    /** It failed, and certainly did not happen. */
    REFUSED,
    UNKNOWN;

    public boolean answered() {
      return this == OK || this == NOT_MET;
    }
  }

  @Override
  public long deadline() {
    return outcome == Outcome.UNKNOWN ? NEVER : returned;
  }

  /** The last row that the call was about, which only for a scan is not the first. */
  public long lastRow() {
    return kind == Kind.SCAN ? value : row;
  }

  /** What this scan showed of one row. */
  public Call showing(long scannedRow, long seen) {
    return new Call(Kind.SCANNED, scannedRow, seen, argument, Outcome.OK, due, invoked, returned);
  }

  /**
   * The expiry of what this put wrote, at one instant between the given times. A put that arrives
   * later is gone by the time that it is answered.
   */
  public Call expiring(long earliest, long latest) {
    long from = Math.max(earliest, invoked);
    return new Call(
        Kind.EXPIRY, row, ABSENT, value, outcome, from, from, Math.max(latest, returned));
  }

  /** Whether this is a request that the client library was to see through. */
  public boolean isRouted() {
    return kind != Kind.SCANNED && kind != Kind.EXPIRY && argument != STRAIGHT;
  }

  boolean isRead() {
    return !kind.writes() && outcome == Outcome.OK;
  }

  boolean mayHaveWritten() {
    return kind.writes() && (outcome == Outcome.OK || outcome == Outcome.UNKNOWN);
  }

  @Override
  public String toString() {
    String what =
        switch (kind) {
          case PUT -> "put " + name(value);
          case DELETE -> "delete";
          case EXPIRY -> "expiry of " + name(argument);
          case INCREMENT -> outcome == Outcome.OK ? "increment to " + value : "increment";
          case CHECK_AND_PUT -> "put " + name(value) + " if " + name(argument);
          case GET -> "get saw " + name(value);
          case SCAN -> "scan to " + RowKeys.text(value);
          case SCANNED -> "scan saw " + name(value);
        };
    return Timed.interval(invoked, returned)
        + " "
        + RowKeys.text(row)
        + " "
        + what
        + ": "
        + outcome;
  }

  private static String name(long value) {
    return value == ABSENT ? "nothing" : Long.toString(value);
  }
}
