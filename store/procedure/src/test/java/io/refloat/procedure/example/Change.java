package io.refloat.procedure.example;

/** What can happen to a theatre. */
sealed interface Change {
  /** A seat is held, sold or, if {@code use} is empty, free again. */
  record Seat(String seat, String use) implements Change {}

  /** The bank or the post has done what it was asked. */
  record Answered(Request request) implements Change {}

  static Change held(String seat) {
    return new Seat(seat, "held");
  }

  static Change freed(String seat) {
    return new Seat(seat, "");
  }

  static Change sold(String seat, String guest) {
    return new Seat(seat, "sold to " + guest);
  }
}
