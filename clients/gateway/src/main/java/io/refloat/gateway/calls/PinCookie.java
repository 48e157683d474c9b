package io.refloat.gateway.calls;

import static io.refloat.gateway.calls.CallStatuses.invalid;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.grpc.Metadata;
import io.refloat.client.Table;
import io.refloat.protocol.RowTransport.Pin;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Carries a call's table and families to the call that resumes it, at any gateway. Clients that
 * know routing cookies return such headers with each later attempt of the same read or batch.
 */
final class PinCookie {
  private static final Metadata.Key<String> TABLE = key("table");
  private static final Metadata.Key<String> FAMILIES = key("families");
  private static final Metadata.Key<String> NAMES = key("names");

  /** A call's headers may have 8 KB in all. */
  private static final int MAX_NAMES_BYTES = 2 << 10;

  private final @Nullable String tableId;
  private final @Nullable String familySet;
  private final String names;
  private volatile @Nullable Table pinned;

  PinCookie(Metadata request) {
    tableId = request.get(TABLE);
    familySet = request.get(FAMILIES);
    names = Objects.requireNonNullElse(request.get(NAMES), "");
  }

  Table pin(Table table) {
    Table kept =
        tableId == null
            ? table.pinned()
            : table.resuming(new Pin(number(tableId), number(familySet), familyIds()));
    pinned = kept;
    return kept;
  }

  /** For the first response, which follows the store's first answer. */
  Metadata headers() {
    var headers = new Metadata();
    Table table = pinned;
    if (table != null) {
      table
          .pin()
          .ifPresent(
              pin -> {
                headers.put(TABLE, Long.toString(pin.tableId()));
                headers.put(FAMILIES, Long.toString(pin.familySet()));
                // Even if it is empty, so that it replaces that of an earlier attempt.
                String ids = Joiner.on(',').withKeyValueSeparator('=').join(pin.familyIds());
                headers.put(NAMES, ids.length() > MAX_NAMES_BYTES ? "" : ids);
              });
    }
    return headers;
  }

  private Map<String, Integer> familyIds() {
    var ids = new HashMap<String, Integer>();
    for (String pair : Splitter.on(',').omitEmptyStrings().split(names)) {
      int sign = Math.max(pair.indexOf('='), 0);
      ids.put(pair.substring(0, sign), (int) number(pair.substring(sign + 1)));
    }
    return ids;
  }

  private static long number(@Nullable String cookie) {
    Long number = Longs.tryParse(Objects.requireNonNullElse(cookie, ""));
    if (number == null) {
      throw invalid("the call has a routing cookie that no gateway gave out");
    }
    return number;
  }

  private static Metadata.Key<String> key(String name) {
    return Metadata.Key.of("x-goog-cbt-cookie-" + name, Metadata.ASCII_STRING_MARSHALLER);
  }
}
