package io.refloat.gateway.data;

import com.google.bigtable.v2.ReadRowsResponse;
import com.google.bigtable.v2.ReadRowsResponse.CellChunk;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.StringValue;
import io.refloat.gateway.filter.LabeledCell;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns rows into chunks, and those into responses that are small whatever the size of a value. */
final class ChunkWriter {
  private static final int RESPONSE_BYTES = 64 << 10;

  /** About what a chunk takes as objects, so that tiny cells fill a response too. */
  private static final int CHUNK_OVERHEAD = 64;

  private final Consumer<ReadRowsResponse> responses;
  private ReadRowsResponse.Builder pending = ReadRowsResponse.newBuilder();
  private int pendingBytes;
  private ByteString lastKeySent = ByteString.EMPTY;
  private ByteString scannedThrough = ByteString.EMPTY;

  ChunkWriter(Consumer<ReadRowsResponse> responses) {
    this.responses = responses;
  }

  void write(ByteString key, List<LabeledCell> cells) {
    lastKeySent = key;
    LabeledCell previous = null;
    int left = cells.size();
    for (LabeledCell cell : cells) {
      CellChunk.Builder chunk = headOf(cell, previous);
      if (previous == null) {
        chunk.setRowKey(key);
      }
      ByteString value = cell.value();
      while (value.size() > RESPONSE_BYTES) {
        int cut = cutOf(value);
        add(chunk.setValue(value.substring(0, cut)).setValueSize(cell.value().size()));
        value = value.substring(cut);
        chunk = CellChunk.newBuilder();
      }
      chunk.setValue(value);
      add(--left == 0 ? chunk.setCommitRow(true) : chunk);
      previous = cell;
    }
  }

  /** No row up to this key is left to be written. An empty key says nothing. */
  void noteScannedThrough(ByteString key) {
    if (!key.isEmpty()) {
      scannedThrough = key;
    }
  }

  /** Shows that a scan which finds nothing is alive, and spares a retry from beginning again. */
  void flushWithProgress() {
    flush();
    if (!scannedThrough.equals(lastKeySent)) {
      lastKeySent = scannedThrough;
      responses.accept(ReadRowsResponse.newBuilder().setLastScannedRowKey(lastKeySent).build());
    }
  }

  void flush() {
    if (pendingBytes > 0) {
      responses.accept(pending.build());
      pending = ReadRowsResponse.newBuilder();
      pendingBytes = 0;
    }
  }

  /** Never inside a character of UTF-8, since Google's Node client decodes each chunk alone. */
  private static int cutOf(ByteString value) {
    int cut = RESPONSE_BYTES;
    while (cut > RESPONSE_BYTES - 3 && (value.byteAt(cut) & 0xc0) == 0x80) {
      cut--;
    }
    return cut;
  }

  /** A chunk names only what differs from the one before it. */
  private static CellChunk.Builder headOf(LabeledCell cell, @Nullable LabeledCell previous) {
    var chunk = CellChunk.newBuilder().setTimestampMicros(cell.timestampMicros());
    if (previous == null || !cell.family().equals(previous.family())) {
      chunk.setFamilyName(StringValue.of(cell.family()));
    }
    if (previous == null || !cell.isInColumnOf(previous)) {
      chunk.setQualifier(BytesValue.of(cell.qualifier()));
    }
    return cell.label().isEmpty() ? chunk : chunk.addLabels(cell.label());
  }

  private void add(CellChunk.Builder builder) {
    CellChunk chunk = builder.build();
    pending.addChunks(chunk);
    pendingBytes += chunk.getSerializedSize() + CHUNK_OVERHEAD;
    if (pendingBytes >= RESPONSE_BYTES) {
      flush();
    }
  }
}
