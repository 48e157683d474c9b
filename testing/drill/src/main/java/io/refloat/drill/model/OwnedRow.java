package io.refloat.drill.model;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** One of a worker's rows: its model, and its latest requests, which are a violation's evidence. */
final class OwnedRow {
  private static final int EVENTS_KEPT = 16;

  /** What is written to a row. */
  enum Profile {
    SMALL_VALUES,
    /** Some of over a megabyte. */
    LARGE_VALUES,
    /** Thousands, more than a reply holds. */
    MANY_COLUMNS
  }

  final ByteString key;
  final Profile profile;
  final ExpectedRow expected;
  private final Deque<String> events = new ArrayDeque<>();

  OwnedRow(ByteString key, Profile profile, SchemaHistory schema, TimeOff timeOff) {
    this.key = key;
    this.profile = profile;
    this.expected = new ExpectedRow(schema, timeOff);
  }

  void note(Interval during, String event) {
    if (events.size() == EVENTS_KEPT) {
      events.removeFirst();
    }
    events.add(during + " " + event);
  }

  List<String> events() {
    return List.copyOf(events);
  }

  @Override
  public String toString() {
    return "row " + ModelPlan.describe(key);
  }
}
