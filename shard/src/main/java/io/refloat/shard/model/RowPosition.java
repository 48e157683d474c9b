package io.refloat.shard.model;

/**
 * Where a row was cut: after a column, which is named by its family's id because the family may be
 * dropped, and its name used again, before the next piece is read.
 *
 * @param epoch with {@code counter}, the last edit that the row's first piece could see. The rest
 *     is read as of that edit, or not at all. With 0, the rest is read as it is now.
 * @param micros the time by which the first piece left out expired cells
 * @param schema the {@linkplain Schema#fingerprint fingerprint} of the first piece's schema
 */
public record RowPosition(
    int family, byte[] qualifier, long epoch, long counter, long micros, long schema) {}
