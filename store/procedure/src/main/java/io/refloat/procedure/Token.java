package io.refloat.procedure;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * A client's name for one submission, by which a repeat of it is known.
 *
 * @param fingerprint of what was asked for, or 0 if that is not known
 */
public record Token(String name, long fingerprint) {
  /** Of a procedure that the application has submitted by itself. */
  public static final Token NONE = named("");

  /** Stands for a name in less memory. */
  public record Digest(long high, long low) {}

  /** One that is taken for a repeat whatever it comes with. */
  public static Token named(String name) {
    return new Token(name, 0);
  }

  /** One that may be used again only with the same {@code request}. */
  public static Token of(String name, byte[] request) {
    return new Token(name, digestOf(request).high());
  }

  public boolean isNone() {
    return name.isEmpty();
  }

  public Digest digest() {
    return digestOf(name.getBytes(UTF_8));
  }

  /** Whether this came with the same request as its namesake did, as far as is known. */
  public boolean repeats(long earlierFingerprint) {
    return fingerprint == earlierFingerprint || fingerprint == 0 || earlierFingerprint == 0;
  }

  private static Digest digestOf(byte[] bytes) {
    try {
      var hash = ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes));
      return new Digest(hash.getLong(), hash.getLong());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
