package io.refloat.filter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;

/** Each byte as one character. Reading one is the only place where a long match can be stopped. */
record MeteredText(ByteBuffer bytes, long stepsPerByte, FilterMeter meter) implements CharSequence {
  private static final int BYTES_PER_REPORT = 64;

  @Override
  public char charAt(int index) {
    if (index % BYTES_PER_REPORT == 0) {
      meter.compute(stepsPerByte * Math.min(BYTES_PER_REPORT, length() - index));
    }
    return (char) Byte.toUnsignedInt(bytes.get(index));
  }

  @Override
  public int length() {
    return bytes.limit();
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    return new MeteredText(bytes.slice(start, end - start), stepsPerByte, meter);
  }

  @Override
  public String toString() {
    return ISO_8859_1.decode(bytes.duplicate()).toString();
  }
}
