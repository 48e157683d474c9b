package io.refloat.cli.frame;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.refloat.protocol.text.TextLines;
import java.util.HexFormat;

/**
 * Any bytes as one line of text without tabs. UTF-8 stands for itself, but for {@code \\}, {@code
 * \t}, {@code \n} and {@code \r}; other control characters, byte order marks and binary data are
 * {@code \xNN}.
 */
public final class Escapes {
  private static final String ESCAPED_MARK = "\\xef\\xbb\\xbf";

  private Escapes() {}

  public static String escape(ByteString bytes) {
    boolean isText = bytes.isValidUtf8();
    String text = isText ? bytes.toStringUtf8() : bytes.toString(ISO_8859_1);
    var escaped = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      switch (c) {
        case '\\' -> escaped.append("\\\\");
        case '\t' -> escaped.append("\\t");
        case '\n' -> escaped.append("\\n");
        case '\r' -> escaped.append("\\r");
        case TextLines.BYTE_ORDER_MARK -> escaped.append(ESCAPED_MARK);
        default -> {
          if (Character.isISOControl(c) || (c > 0x7f && !isText)) {
            // In UTF-8, a control character beyond ASCII is this byte and then its own number.
            escaped.append(c > 0x7f && isText ? "\\xc2" : "");
            escaped.append("\\x").append(HexFormat.of().toHexDigits((byte) c));
          } else {
            escaped.append(c);
          }
        }
      }
    }
    return escaped.toString();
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
