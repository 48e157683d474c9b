package io.refloat.shard.model;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/**
 * A regular expression as a client sent it. The read that uses it compiles it, and pays for that.
 *
 * @param anywhere a part of the bytes may match, rather than all of them
 */
public record BytePattern(byte[] regex, boolean anywhere) {
  @Override
  public String toString() {
    return (anywhere ? "anywhere " : "whole ") + new String(regex, ISO_8859_1);
  }
}
