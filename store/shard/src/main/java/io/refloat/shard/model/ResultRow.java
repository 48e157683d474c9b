package io.refloat.shard.model;

import java.util.List;

/**
 * Cells as they stood at one instant, by family id, qualifier and falling timestamp.
 *
 * @param more the row was cut after the last cell's column
 */
public record ResultRow(byte[] key, List<ResultCell> cells, boolean more) {}
