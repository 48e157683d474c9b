package io.refloat.procedure;

/** Names a procedure for good. Ids rise from 1. An id is also a key, woken when it ends. */
public record ProcedureId(long value) implements Comparable<ProcedureId> {
  @Override
  public int compareTo(ProcedureId other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
