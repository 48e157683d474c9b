package io.refloat.client;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;

/** The bytes of a key, qualifier or value that is given as a string. */
final class Utf8Text {
  private Utf8Text() {}

  /** Java would write "?" for half of a surrogate pair, so that different keys became one. */
  static ByteString bytesOf(String text) {
    try {
      return Utf8.encodedLength(text) == 0 ? ByteString.EMPTY : ByteString.copyFromUtf8(text);
    } catch (IllegalArgumentException e) {
      throw RefloatException.invalid("a string cannot be written as UTF-8: " + e.getMessage());
    }
  }
}
