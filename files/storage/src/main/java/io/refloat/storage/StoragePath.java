package io.refloat.storage;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The name of a file or log: parts of letters, digits, '-', '_' and '.', joined by '/'. */
public record StoragePath(String name) implements Comparable<StoragePath> {
  public static final int MAX_LENGTH = 255;

  private static final Pattern VALID = Pattern.compile("\\w[\\w.-]*+(/\\w[\\w.-]*+)*+");

  public StoragePath {
    if (name.length() > MAX_LENGTH) {
      throw new IllegalArgumentException(
          "a storage path has at most " + MAX_LENGTH + " characters");
    }
    if (!VALID.matcher(name).matches()) {
      throw new IllegalArgumentException("not a valid storage path: '" + name + "'");
    }
  }

  @Override
  public int compareTo(StoragePath other) {
    return name.compareTo(other.name);
  }

  @Override
  public String toString() {
    return name;
  }

  /** Spelled out, since each request asks, and the quick compiler makes a record's own slow. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StoragePath it && name.equals(it.name);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }
}
