package io.refloat.protocol.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads every file that people type or save: UTF-8, with or without a byte order mark, in lines
 * that end with LF or CRLF. Anything else is a {@link BadLineException}.
 */
public final class TextLines {
  public static final char BYTE_ORDER_MARK = 0xFEFF;

  /** Of a file that is read whole. */
  private static final int MAX_FILE_BYTES = 64 << 20;

  private static final String NOT_UTF_8 = "it is not UTF-8 text; save the file in that encoding";
  private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Z}&&[^ ]]");

  private final InputStream in;
  private final int maxLineBytes;
  private final CharsetDecoder decoder = UTF_8.newDecoder();
  private byte[] buffer = new byte[1 << 16];
  private int position;
  private int limit;
  private long number;
  private boolean terminated;

  /** Its message gives the line's number and what is wrong with it. */
  public static final class BadLineException extends IllegalArgumentException {
    private BadLineException(long number, String why) {
      super("line " + number + ": " + visible(why));
    }
  }

  public TextLines(InputStream in, int maxLineBytes) {
    this.in = in;
    this.maxLineBytes = maxLineBytes;
  }

  /** For a file of up to 64 MiB, which is read at once. */
  public static TextLines of(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new IOException(file + " is larger than " + (MAX_FILE_BYTES >> 20) + " MiB");
      }
      return new TextLines(new ByteArrayInputStream(bytes), MAX_FILE_BYTES);
    }
  }

  /** Spells out, as {@code <U+00A0>}, the characters that a message would not show. */
  public static String visible(String text) {
    return INVISIBLE
        .matcher(text)
        .replaceAll(it -> "<U+%04X>".formatted(it.group().codePointAt(0)));
  }

  /** The remaining lines. What {@code parser} refuses as an illegal argument is a bad line. */
  public <T> List<T> parseAll(Function<String, T> parser) throws IOException {
    var parsed = new ArrayList<T>();
    for (String line = next(); line != null; line = next()) {
      try {
        parsed.add(parser.apply(line));
      } catch (IllegalArgumentException e) {
        throw bad(String.valueOf(e.getMessage()));
      }
    }
    return parsed;
  }

  /** The next line without its ending, or null. After one that is not text comes the next. */
  public @Nullable String next() throws IOException {
    number++;
    String text = decode(nextBytes());
    int start = number == 1 && text.indexOf(BYTE_ORDER_MARK) == 0 ? 1 : 0;
    if (!terminated && text.length() == start) {
      return null;
    }
    String line = text.substring(start, text.length() - (text.endsWith("\r") ? 1 : 0));
    if (line.indexOf(0) >= 0) {
      throw bad("it has a NUL character, so " + NOT_UTF_8);
    }
    if (line.indexOf('\r') >= 0) {
      throw bad("it has a carriage return within it; lines must end with LF or CRLF");
    }
    return line;
  }

  /** Whether the latest line ended with a newline. Only the last may not. */
  public boolean isTerminated() {
    return terminated;
  }

  /** A complaint about the latest line. */
  public BadLineException bad(String why) {
    return new BadLineException(number, why);
  }

  private String decode(ByteBuffer bytes) {
    try {
      return decoder.decode(bytes).toString();
    } catch (CharacterCodingException e) {
      throw bad(NOT_UTF_8);
    }
  }

  /** A reader of characters would decode ahead, and blame the wrong line. */
  private ByteBuffer nextBytes() throws IOException {
    int length = 0;
    do {
      length = newlineFrom(position + length) - position;
      if (length > maxLineBytes) {
        throw bad("it is longer than " + maxLineBytes + " bytes");
      }
      terminated = position + length < limit;
    } while (!terminated && refill());
    var line = ByteBuffer.wrap(buffer, position, length);
    position += terminated ? length + 1 : length;
    return line;
  }

  private int newlineFrom(int start) {
    int at = start;
    while (at < limit && buffer[at] != '\n') {
      at++;
    }
    return at;
  }

  /** Keeps the unfinished line, in a larger buffer if it fills this one. */
  private boolean refill() throws IOException {
    if (limit == buffer.length) {
      byte[] next = position == 0 ? new byte[Math.min(2 * limit, maxLineBytes + 1)] : buffer;
      System.arraycopy(buffer, position, next, 0, limit - position);
      buffer = next;
      limit -= position;
      position = 0;
    }
    int read = in.read(buffer, limit, buffer.length - limit);
    limit += Math.max(read, 0);
    return read > 0;
  }
}
