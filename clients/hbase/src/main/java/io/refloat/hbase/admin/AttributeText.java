package io.refloat.hbase.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * A descriptor's values and configuration as one attribute of the table, in the form of a URL's
 * query: {@code BLOCKSIZE=4096&@hbase.hstore.blockingStoreFiles=20}. Being one, it is replaced
 * whole by one alteration, with no need to know what it had before.
 */
record AttributeText(Map<Bytes, Bytes> values, Map<String, String> configuration) {
  private static final String OF_CONFIGURATION = "@";

  /** Throws IllegalArgumentException for a broken escape. */
  static AttributeText parse(String text) {
    var parsed = new AttributeText(new TreeMap<>(), new TreeMap<>());
    for (String pair : text.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (parts.length == 2 && pair.startsWith(OF_CONFIGURATION)) {
        parsed.configuration.put(
            URLDecoder.decode(parts[0].substring(1), UTF_8), URLDecoder.decode(parts[1], UTF_8));
      } else if (parts.length == 2) {
        parsed.values.put(bytesOf(parts[0]), bytesOf(parts[1]));
      }
    }
    return parsed;
  }

  String format() {
    List<String> pairs = new ArrayList<>();
    new TreeMap<>(values).forEach((key, value) -> pairs.add(textOf(key) + "=" + textOf(value)));
    new TreeMap<>(configuration)
        .forEach(
            (key, value) ->
                pairs.add(
                    OF_CONFIGURATION
                        + URLEncoder.encode(key, UTF_8)
                        + "="
                        + URLEncoder.encode(value, UTF_8)));
    return String.join("&", pairs);
  }

  private static String textOf(Bytes bytes) {
    return URLEncoder.encode(new String(bytes.copyBytes(), ISO_8859_1), ISO_8859_1);
  }

  private static Bytes bytesOf(String text) {
    return new Bytes(URLDecoder.decode(text, ISO_8859_1).getBytes(ISO_8859_1));
  }
}
