package io.refloat.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A page of a scan as one run of cells, which takes no message for each row or cell. A cell is a
 * byte of flags, then its row's key, its family and its qualifier if they are flagged, and then its
 * timestamp and value. A name that is left out is that of the cell before. Each part is encoded as
 * protobuf does it, without a tag, and the timestamp as a {@code fixed64}.
 */
public final class PackedRows {
  private static final int BEGINS_ROW = 1;
  private static final int HAS_FAMILY = 2;
  private static final int HAS_QUALIFIER = 4;
  private static final int IS_PICKED = 8;

  private PackedRows() {}

  /** The most that a cell takes beyond the bytes of its row's key, its qualifier and its value. */
  public static int overheadOfCell(String family) {
    return 1 + Long.BYTES + 4 * Integer.BYTES + 3 * family.length();
  }

  /** Writes rows, none of which may be empty. */
  public static final class Writer {
    private final byte[] bytes;
    private final CodedOutputStream out;
    private String lastFamily = "";
    private byte[] lastQualifier = {};

    public Writer(int mostBytes) {
      bytes = new byte[mostBytes];
      out = CodedOutputStream.newInstance(bytes);
    }

    /** {@code row} is null for all but the first cell of a row. */
    public void add(
        byte @Nullable [] row,
        String family,
        byte[] qualifier,
        long timestampMicros,
        byte[] value,
        boolean picked) {
      boolean hasFamily = !family.equals(lastFamily);
      boolean hasQualifier = !Arrays.equals(qualifier, lastQualifier);
      int names = (hasFamily ? HAS_FAMILY : 0) | (hasQualifier ? HAS_QUALIFIER : 0);
      try {
        out.writeRawByte(names | (row != null ? BEGINS_ROW : 0) | (picked ? IS_PICKED : 0));
        if (row != null) {
          out.writeByteArrayNoTag(row);
        }
        if (hasFamily) {
          out.writeStringNoTag(family);
          lastFamily = family;
        }
        if (hasQualifier) {
          out.writeByteArrayNoTag(qualifier);
          lastQualifier = qualifier;
        }
        out.writeFixed64NoTag(timestampMicros);
        out.writeByteArrayNoTag(value);
      } catch (IOException e) {
        throw new UncheckedIOException("the rows are larger than was said", e);
      }
    }

    public ByteString finish() {
      return UnsafeByteOperations.unsafeWrap(bytes, 0, out.getTotalBytesWritten());
    }
  }

  /** Stands at one cell at a time. What it returns are copies, which keep no page alive. */
  public static final class Reader {
    private final CodedInputStream in;
    private int flags;
    private ByteString row = ByteString.EMPTY;
    private String family = "";
    private ByteString qualifier = ByteString.EMPTY;
    private long timestampMicros;
    private ByteString value = ByteString.EMPTY;

    public Reader(ByteString packed) {
      in = packed.newCodedInput();
    }

    /** Moves to the next cell. False at the end. */
    public boolean next() throws IOException {
      if (in.isAtEnd()) {
        return false;
      }
      flags = in.readRawByte();
      row = beginsRow() ? in.readBytes() : row;
      if (flags < 0 || flags >= 2 * IS_PICKED || row.isEmpty()) {
        throw new IOException("a packed cell has unknown flags, or no row");
      }
      family = (flags & HAS_FAMILY) != 0 ? in.readStringRequireUtf8() : family;
      qualifier = (flags & HAS_QUALIFIER) != 0 ? in.readBytes() : qualifier;
      timestampMicros = in.readFixed64();
      value = in.readBytes();
      return true;
    }

    public boolean beginsRow() {
      return (flags & BEGINS_ROW) != 0;
    }

    public ByteString row() {
      return row;
    }

    public String family() {
      return family;
    }

    public ByteString qualifier() {
      return qualifier;
    }

    public long timestampMicros() {
      return timestampMicros;
    }

    public ByteString value() {
      return value;
    }

    public boolean isPicked() {
      return (flags & IS_PICKED) != 0;
    }
  }
}
