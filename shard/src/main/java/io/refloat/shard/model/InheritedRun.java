package io.refloat.shard.model;

import io.refloat.storage.FileReader;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/**
 * A run that an earlier owner wrote, from {@code offset} on, into a file that many share. The file
 * must last until a {@code FileChange} says that the inheritance is flushed.
 *
 * @param tail the read of its last {@link RunOutline#tailBytes}, which the opening finishes
 */
public record InheritedRun(
    RunOutline outline, StoragePath path, FileReader file, long offset, Supplier<ByteBuffer> tail) {

  /** Begins to read the run's tail, so that this overlaps whatever else the opening waits for. */
  public static InheritedRun fetch(
      RunOutline outline, StoragePath path, FileReader file, long offset) {
    long tailStart = offset + outline.bytes() - outline.tailBytes();
    return new InheritedRun(
        outline, path, file, offset, file.beginRead(tailStart, outline.tailBytes()));
  }
}
