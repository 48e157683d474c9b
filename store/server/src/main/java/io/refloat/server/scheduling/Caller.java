package io.refloat.server.scheduling;

import org.jspecify.annotations.Nullable;

/**
 * For whom a call is made.
 *
 * @param name its certificate's, or without TLS what its client says; empty if it says nothing
 */
public record Caller(String name, Priority priority) {
  public static final Caller NAMELESS = new Caller("", Priority.NORMAL);

  /** How much a caller gets of a server that others want too. None is ever shut out. */
  public enum Priority {
    NORMAL(1),
    LOW(8);

    /** Its work counts so many times over. */
    final int surcharge;

    Priority(int surcharge) {
      this.surcharge = surcharge;
    }
  }

  @Override
  public String toString() {
    return name.isEmpty() ? "callers with no name" : "caller '" + name + "'";
  }

  /** Spelled out, since each request asks, and the quick compiler makes a record's own slow. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Caller it && priority == it.priority && name.equals(it.name);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }
}
