package io.refloat.fileservice.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Gives the CRC32C of any stretch of a file for two small reads, however long the stretch is. That
 * follows by arithmetic from the checksums of the file up to each of its ends. For one thread.
 */
final class PrefixChecksums {
  private static final int PAGE_BYTES = 512;
  private static final int PAGES_PER_READ = 64;

  /** With the lowest power in the highest bit, as all values here. */
  private static final int POLYNOMIAL = 0x82f63b78;

  private static final int X_TO_THE_8 = 1 << 23;

  /** At {@code i}, what moves a checksum past 2 to the {@code i} bytes. */
  private static final int[] STEPS = steps();

  interface Source {
    /** Fewer bytes if the file ends first. */
    ByteBuffer read(long offset, int length) throws IOException;
  }

  private final Source file;
  private final long origin;
  private final CRC32C running = new CRC32C();

  /** At {@code i}, the checksum of the first {@code i} pages. */
  private int[] prefixes = new int[PAGES_PER_READ];

  private int known = 1;

  /** No stretch begins before {@code origin}. */
  PrefixChecksums(Source file, long origin) {
    this.file = file;
    this.origin = origin;
  }

  /** Of some bytes whose checksum is {@code before}, and then of a stretch within the file. */
  int of(int before, long offset, int length) throws IOException {
    return join(before ^ upTo(offset), upTo(offset + length), length);
  }

  private int upTo(long offset) throws IOException {
    int page = Math.toIntExact((offset - origin) / PAGE_BYTES);
    while (known <= page) {
      readOn();
    }
    int rest = (int) ((offset - origin) % PAGE_BYTES);
    var last = new CRC32C();
    last.update(file.read(offset - rest, rest));
    return join(prefixes[page], (int) last.getValue(), rest);
  }

  private void readOn() throws IOException {
    ByteBuffer pages = file.read(origin + (known - 1L) * PAGE_BYTES, PAGES_PER_READ * PAGE_BYTES);
    if (pages.limit() < PAGE_BYTES) {
      throw new IOException("the file has become shorter");
    }
    if (known + PAGES_PER_READ > prefixes.length) {
      prefixes = Arrays.copyOf(prefixes, 2 * prefixes.length);
    }
    for (int at = 0; at + PAGE_BYTES <= pages.limit(); at += PAGE_BYTES) {
      running.update(pages.slice(at, PAGE_BYTES));
      prefixes[known++] = (int) running.getValue();
    }
  }

  /** The checksum of two stretches in a row, of which the second has so many bytes. */
  private static int join(int first, int second, int secondBytes) {
    int moved = first;
    for (int left = secondBytes; left != 0; left &= left - 1) {
      moved = times(moved, STEPS[Integer.numberOfTrailingZeros(left)]);
    }
    return moved ^ second;
  }

  private static int times(int a, int b) {
    int product = 0;
    int term = b;
    for (int left = a; left != 0; left <<= 1) {
      product ^= term & (left >> 31);
      term = (term >>> 1) ^ (POLYNOMIAL & -(term & 1));
    }
    return product;
  }

  private static int[] steps() {
    var steps = new int[Integer.SIZE];
    steps[0] = X_TO_THE_8;
    for (int i = 1; i < steps.length; i++) {
      steps[i] = times(steps[i - 1], steps[i - 1]);
    }
    return steps;
  }
}
