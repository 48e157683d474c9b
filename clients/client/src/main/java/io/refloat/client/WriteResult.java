package io.refloat.client;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * An acknowledged change, which is now on shared storage.
 *
 * @param applied false if its condition was not met
 * @param counters the new value for each of its increments, and each timestamp that it read, in
 *     order
 * @param values each one that it {@linkplain RowChange#readValue read}, in order
 */
public record WriteResult(boolean applied, List<Long> counters, List<ByteString> values) {
  public WriteResult(boolean applied, List<Long> counters) {
    this(applied, counters, List.of());
  }
}
