package io.refloat.procedure.lab;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A state for tests: the notes that have been made, in order. A change is a note. */
public final class Lab {
  /** A note that cannot be applied, and says so too late. */
  public static final String POISON = "poison";

  private final List<String> notes = new ArrayList<>();
  private final Map<String, Integer> counts = new HashMap<>();

  public List<String> notes() {
    return List.copyOf(notes);
  }

  public int count(String note) {
    return counts.getOrDefault(note, 0);
  }

  public boolean has(String note) {
    return counts.containsKey(note);
  }

  void add(String note) {
    notes.add(note);
    counts.merge(note, 1, Integer::sum);
    if (note.equals(POISON)) {
      throw new IllegalStateException("poisoned");
    }
  }
}
