package io.refloat.coordinator.state;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.Arrays;
import java.util.HexFormat;

/** A row key, ordered as unsigned bytes. Nobody may change the array. */
public record RowKey(byte[] bytes) implements Comparable<RowKey> {
  /** As the start of a range, below every key; as its end, above every key. */
  public static final RowKey UNBOUNDED = new RowKey(new byte[0]);

  private static final int SHOWN = 64;

  /** Shorter keys take less memory than it would to share them. */
  private static final int LEAST_SHARED_BYTES = 96;

  private static final Interner<RowKey> SHARED = Interners.newWeakInterner();

  /**
   * One that has been read or received. A long key is in memory only once, however many references,
   * snapshots and copies of the state have it.
   */
  public static RowKey decoded(byte[] bytes) {
    if (bytes.length == 0) {
      return UNBOUNDED;
    }
    var key = new RowKey(bytes);
    return bytes.length < LEAST_SHARED_BYTES ? key : SHARED.intern(key);
  }

  public boolean isUnbounded() {
    return bytes.length == 0;
  }

  @Override
  public int compareTo(RowKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RowKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  /** The whole key, safe to print whatever its bytes. No two keys give the same text. */
  public String escaped() {
    var text = new StringBuilder();
    for (byte next : bytes) {
      if (next >= ' ' && next <= '~' && next != '\\') {
        text.append((char) next);
      } else {
        text.append("\\x").append(HexFormat.of().toHexDigits(next));
      }
    }
    return text.toString();
  }

  /** Quoted, and cut short if it is long. */
  @Override
  public String toString() {
    String text = escaped();
    return "'" + (text.length() > SHOWN ? text.substring(0, SHOWN) + "..." : text) + "'";
  }
}
