package io.refloat.protocol;

/** The names of the snapshots by which operations can be undone. No operator's snapshot has one. */
public final class UndoNames {
  public static final String PREFIX = "undo-";

  private UndoNames() {}

  public static String of(long operation) {
    return PREFIX + operation;
  }
}
