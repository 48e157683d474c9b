package io.refloat.shard.model;

import io.refloat.storage.FileReader;
import io.refloat.storage.StoragePath;

/**
 * A run that an earlier owner wrote, from {@code offset} on, into a file that many share. The file
 * must last until a {@code FileChange} says that the pieces are flushed.
 */
public record InheritedRun(RunOutline outline, StoragePath path, FileReader file, long offset) {}
