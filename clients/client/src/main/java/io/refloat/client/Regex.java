package io.refloat.client;

import com.google.protobuf.ByteString;
import io.refloat.protocol.data.Pattern;

/**
 * A regular expression that servers match against keys, qualifiers or values, in time that is
 * linear in their length. It has RE2's syntax and goes by bytes: a dot is any one byte, and {@code
 * \xff} a certain one. A read with a malformed or oversized one fails with {@code INVALID}.
 */
public final class Regex {
  final Pattern message;

  private Regex(ByteString regex, boolean anywhere) {
    message = Pattern.newBuilder().setRegex(regex).setAnywhere(anywhere).build();
  }

  /** All of the bytes must match. Servers seek by its start, as far as that has a fixed width. */
  public static Regex whole(ByteString regex) {
    return new Regex(regex, false);
  }

  public static Regex whole(String regex) {
    return whole(Utf8Text.bytesOf(regex));
  }

  /**
   * Any part of the bytes may match, as for grep. Servers seek only if it begins with {@code ^}.
   */
  public static Regex anywhere(ByteString regex) {
    return new Regex(regex, true);
  }

  public static Regex anywhere(String regex) {
    return anywhere(Utf8Text.bytesOf(regex));
  }
}
