package io.refloat.shard.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Part of a scan. It may have no rows and still not be the last.
 *
 * @param rows none is empty, and only the last may have more
 * @param resumeAt every row below this key has been looked at; null once the whole range has
 */
public record Page(List<Row> rows, byte @Nullable [] resumeAt) {}
