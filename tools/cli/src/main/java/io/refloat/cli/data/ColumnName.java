package io.refloat.cli.data;

import com.google.protobuf.ByteString;
import io.refloat.cli.frame.Escapes;
import io.refloat.client.Cells;
import org.jspecify.annotations.Nullable;

/** {@code F:Q}, or with no qualifier a whole family. The qualifier may be empty, or hold colons. */
record ColumnName(String family, @Nullable ByteString qualifier) {
  static ColumnName parse(String text) {
    int colon = text.indexOf(':');
    return colon < 0
        ? new ColumnName(text, null)
        : new ColumnName(text.substring(0, colon), Escapes.argument(text.substring(colon + 1)));
  }

  ByteString requireQualifier() {
    if (qualifier == null) {
      throw new IllegalArgumentException("a column is FAMILY:QUALIFIER, not '" + family + "'");
    }
    return qualifier;
  }

  Cells addTo(Cells cells) {
    return qualifier == null ? cells.family(family) : cells.column(family, qualifier);
  }
}
