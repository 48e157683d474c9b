package io.refloat.client;

import io.refloat.protocol.table.Granularity;
import java.util.List;

/** A table as it stands. One created again under an old name has a new {@code id}. */
public record TableInfo(
    long id, String name, List<Family> families, int shards, Granularity granularity) {}
