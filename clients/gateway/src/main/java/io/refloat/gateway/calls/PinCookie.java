package io.refloat.gateway.calls;

import static io.refloat.gateway.calls.CallStatuses.invalid;

import com.google.common.primitives.Longs;
import io.grpc.Metadata;
import io.refloat.client.Table;
import io.refloat.protocol.RowTransport.Pin;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Carries a call's table and families to the call that resumes it, at any gateway. Clients that
 * know routing cookies return such headers with each later attempt of the same read or batch.
 */
final class PinCookie {
  private static final Metadata.Key<String> TABLE = key("table");
  private static final Metadata.Key<String> FAMILIES = key("families");

  private final @Nullable String tableId;
  private final @Nullable String familySet;
  private volatile @Nullable Table pinned;

  PinCookie(Metadata request) {
    tableId = request.get(TABLE);
    familySet = request.get(FAMILIES);
  }

  Table pin(Table table) {
    Table kept =
        tableId == null
            ? table.pinned()
            : table.resuming(new Pin(number(tableId), number(familySet)));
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
              });
    }
    return headers;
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
