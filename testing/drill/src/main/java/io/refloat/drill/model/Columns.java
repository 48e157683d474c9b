package io.refloat.drill.model;

import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import java.util.Comparator;
import java.util.List;

/** The families and qualifiers that the load uses. They are few, so that changes meet. */
final class Columns {
  static final List<String> FAMILIES = List.of("a", "b", "c");
  static final List<String> QUALIFIERS = List.of("", "p", "q", "x".repeat(2_000));

  /** Is only incremented and deleted. */
  static final String COUNTER = "n";

  /** Qualifiers are ASCII, so that they sort as text as they do as bytes. */
  record Name(String family, String qualifier) implements Comparable<Name> {
    private static final Comparator<Name> ORDER =
        Comparator.comparing(Name::family).thenComparing(Name::qualifier);

    static Name of(Cell cell) {
      return new Name(cell.family(), cell.qualifier().toStringUtf8());
    }

    ByteString qualifierBytes() {
      return ByteString.copyFromUtf8(qualifier);
    }

    @Override
    public int compareTo(Name other) {
      return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
      return family + ":" + qualifier.substring(0, Math.min(qualifier.length(), 8));
    }
  }

  private Columns() {}
}
