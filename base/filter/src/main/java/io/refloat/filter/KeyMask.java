package io.refloat.filter;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys that have given bytes at given places, and are at least as long as the mask. From any
 * other key it tells where the nearest of them lies, so that a reader can seek there.
 */
public final class KeyMask {
  /** Every key fits it. */
  public static final KeyMask ANY = new KeyMask(new byte[0], new byte[0]);

  static final byte FIXED = (byte) 0xff;
  static final byte FREE = 0;
  private static final byte LOWEST = 0;
  private static final byte HIGHEST = (byte) 0xff;

  private final byte[] template;
  private final byte[] mask;

  /**
   * {@code mask} has 0xff where a key must have the template's byte, and 0 where it may have any.
   */
  public KeyMask(byte[] template, byte[] mask) {
    if (template.length != mask.length) {
      throw new InvalidFilterException("a mask must be as long as its template");
    }
    for (byte place : mask) {
      if (place != FIXED && place != FREE) {
        throw new InvalidFilterException(
            "each byte of a mask is 0xff for a fixed byte, or 0 for any byte");
      }
    }
    this.template = template;
    this.mask = mask;
  }

  public int length() {
    return mask.length;
  }

  public boolean fits(byte[] key) {
    return key.length >= mask.length && fittingBytes(key) == mask.length;
  }

  /** The lowest key that fits and is not below {@code key}, or null if there is none. */
  public byte @Nullable [] firstFrom(byte[] key) {
    int at = fittingBytes(key);
    if (at == mask.length) {
      return key;
    }
    if (at == key.length || Byte.compareUnsigned(key[at], template[at]) < 0) {
      return completed(key, at, LOWEST);
    }
    int carry = lastFreeBefore(at, key, HIGHEST);
    if (carry < 0) {
      return null;
    }
    byte[] first = completed(key, carry + 1, LOWEST);
    first[carry]++;
    return first;
  }

  /**
   * The lowest bound that is above every fitting key below {@code end}, or null if there is no such
   * key.
   */
  public byte @Nullable [] endBelow(byte[] end) {
    int at = fittingBytes(end);
    if (at == mask.length && at < end.length) {
      return end;
    }
    if (at < end.length && Byte.compareUnsigned(end[at], template[at]) > 0) {
      return afterPrefix(completed(end, at, HIGHEST));
    }
    int borrow = lastFreeBefore(at, end, LOWEST);
    if (borrow < 0) {
      return null;
    }
    byte[] last = completed(end, borrow + 1, HIGHEST);
    last[borrow]--;
    return afterPrefix(last);
  }

  private int fittingBytes(byte[] key) {
    int most = Math.min(key.length, mask.length);
    int at = 0;
    while (at < most && (mask[at] == FREE || key[at] == template[at])) {
      at++;
    }
    return at;
  }

  /** The last free place before {@code end} where the key has another byte than this one, or -1. */
  private int lastFreeBefore(int end, byte[] key, byte exhausted) {
    int at = end - 1;
    while (at >= 0 && (mask[at] == FIXED || key[at] == exhausted)) {
      at--;
    }
    return at;
  }

  private byte[] completed(byte[] key, int kept, byte filler) {
    byte[] whole = Arrays.copyOf(key, mask.length);
    for (int at = kept; at < mask.length; at++) {
      whole[at] = mask[at] == FIXED ? template[at] : filler;
    }
    return whole;
  }

  /** Some key is known to lie above the prefix, so it has a byte that can be raised. */
  private static byte[] afterPrefix(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == HIGHEST) {
      length--;
    }
    prefix[length - 1]++;
    return Arrays.copyOf(prefix, length);
  }
}
