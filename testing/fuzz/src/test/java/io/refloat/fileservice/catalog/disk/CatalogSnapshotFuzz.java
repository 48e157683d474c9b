package io.refloat.fileservice.catalog.disk;

import io.refloat.fileservice.catalog.state.CatalogCommandFuzz;
import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.fuzz.FuzzTarget;
import io.refloat.fuzz.Samples;
import io.refloat.fuzz.ScratchFile;
import io.refloat.protocol.files.group.SnapshotBlock;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The input as a catalog's snapshot, and as the one block between a right head and a right end. */
public final class CatalogSnapshotFuzz implements FuzzTarget {
  private final Path path = ScratchFile.create();

  @Override
  public void decode(byte[] input) throws IOException {
    var head = SnapshotBlock.newBuilder();
    head.getHeadBuilder().setFormat(1);
    byte[] end = SnapshotBlock.newBuilder().setBlocksBeforeEnd(2).build().toByteArray();
    for (byte[] file : List.of(input, fileOf(List.of(head.build().toByteArray(), input, end)))) {
      Files.write(path, file);
      try {
        CatalogState _ = SnapshotFile.check(path).load();
      } catch (IOException _) {
        // The member takes its disk for damaged.
      }
    }
  }

  @Override
  public List<byte[]> seeds() {
    var seeds = new ArrayList<>(Samples.of(SnapshotBlock.getDefaultInstance()));
    for (byte[] commands : new CatalogCommandFuzz().seeds()) {
      seeds.add(CatalogCommandFuzz.snapshotAfter(commands).getFirst().toByteArray());
    }
    return seeds;
  }

  private static byte[] fileOf(List<byte[]> blocks) throws IOException {
    var file = new ByteArrayOutputStream();
    var out = new DataOutputStream(file);
    for (byte[] block : blocks) {
      out.writeInt(block.length);
      out.writeInt(FuzzTarget.crc32c(block, 0, block.length));
      out.write(block);
    }
    return file.toByteArray();
  }
}
