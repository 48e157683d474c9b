package io.refloat.cli.frame;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.refloat.protocol.text.TextLines;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;

/**
 * Any bytes as one line of text without tabs. UTF-8 stands for itself, but for {@code \\}, {@code
 * \t}, {@code \n} and {@code \r}; other control characters, byte order marks and binary data are
 * {@code \xNN}.
 */
public final class Escapes {
  public static final int MOST_BYTES_PER_BYTE = 4;

  private static final String ESCAPED_MARK = "\\xef\\xbb\\xbf";

  /** The byte order mark, and the replacement character, which no argument may have. */
  private static final List<ByteString> SPELT_OUT =
      List.of(ByteString.fromHex("efbbbf"), ByteString.fromHex("efbfbd"));

  private Escapes() {}

  public static String escape(ByteString bytes) {
    var text = ByteBuffer.allocate(MOST_BYTES_PER_BYTE * bytes.size());
    escapeInto(text, bytes);
    return new String(text.array(), 0, text.position(), UTF_8);
  }

  /** The same as UTF-8, into a buffer that has {@link #MOST_BYTES_PER_BYTE} left for each byte. */
  public static void escapeInto(ByteBuffer out, ByteString bytes) {
    boolean isText = bytes.isValidUtf8();
    for (int at = 0, hexUntil = 0; at < bytes.size(); at++) {
      byte next = bytes.byteAt(at);
      if (at >= hexUntil) {
        hexUntil = at + (next < 0 && !isText ? 1 : invisibleBytesAt(bytes, at));
      }
      char letter =
          switch (next) {
            case '\\' -> '\\';
            case '\t' -> 't';
            case '\n' -> 'n';
            case '\r' -> 'r';
            default -> at < hexUntil ? 'x' : 0;
          };
      if (letter == 0) {
        out.put(next);
      } else if (letter == 'x') {
        out.putInt(
            '\\' << 24
                | 'x' << 16
                | HexFormat.of().toHighHexDigit(next) << 8
                | HexFormat.of().toLowHexDigit(next));
      } else {
        out.put((byte) '\\').put((byte) letter);
      }
    }
  }

  /** The length of the character to be spelt out that begins there in valid UTF-8, or 0. */
  private static int invisibleBytesAt(ByteString text, int at) {
    return switch (text.byteAt(at)) {
      case (byte) 0xc2 -> Character.isISOControl(text.byteAt(at + 1) & 0xff) ? 2 : 0;
      case (byte) 0xef -> SPELT_OUT.contains(text.substring(at, at + 3)) ? 3 : 0;
      default -> text.byteAt(at) >= 0 && Character.isISOControl(text.byteAt(at)) ? 1 : 0;
    };
  }

  /**
   * A key or qualifier on the command line or in a file, which is written as every command prints
   * it.
   */
  public static ByteString argument(String text) {
    ByteString bytes = ByteString.copyFromUtf8(text);
    return text.indexOf('\\') < 0 ? bytes : unescape(bytes.toString(ISO_8859_1));
  }

  /** The key with which a line of a file begins. Joined files may have left their marks there. */
  public static ByteString keyInFile(String text) {
    if (text.indexOf(TextLines.BYTE_ORDER_MARK) == 0) {
      throw new IllegalArgumentException(
          "it begins with a byte order mark; remove that, or write %s if it is part of the key"
              .formatted(ESCAPED_MARK));
    }
    return argument(text);
  }

  /** Undoes {@link #escape} on text that was read as ISO 8859-1, a character for each byte. */
  public static ByteString unescape(String raw) {
    var bytes = new byte[raw.length()];
    int length = 0;
    for (int i = 0; i < raw.length(); i++) {
      char c = raw.charAt(i);
      if (c == '\\') {
        c = escapedAt(raw, i + 1);
        i += raw.charAt(i + 1) == 'x' ? 3 : 1;
      }
      bytes[length++] = (byte) c;
    }
    return ByteString.copyFrom(bytes, 0, length);
  }

  private static char escapedAt(String raw, int at) {
    if (raw.startsWith("x", at)
        && at + 3 <= raw.length()
        && raw.substring(at + 1, at + 3).chars().allMatch(HexFormat::isHexDigit)) {
      return (char) HexFormat.fromHexDigits(raw, at + 1, at + 3);
    }
    int known = at < raw.length() ? "\\tnr".indexOf(raw.charAt(at)) : -1;
    if (known < 0) {
      throw new IllegalArgumentException("a backslash must begin \\\\, \\t, \\n, \\r or \\xNN");
    }
    return "\\\t\n\r".charAt(known);
  }
}
