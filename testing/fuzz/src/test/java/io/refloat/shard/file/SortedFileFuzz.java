package io.refloat.shard.file;

import io.refloat.environment.Environment;
import io.refloat.fuzz.FuzzTarget;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.budget.MemoryMeter;
import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.CheckpointedRun;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.FileRef;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.RunOutline;
import io.refloat.shard.run.RunFormat;
import io.refloat.storage.FileWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.MemoryStorage;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/**
 * The input as a sorted file, or as a run. It is taken to have its blocks where the seed has them,
 * and their checksums and the footer's are put right.
 */
public final class SortedFileFuzz implements FuzzTarget {
  private static final StoragePath PATH = new StoragePath("fuzz/file");
  private static final int CELLS = 12;
  private static final int BLOCK_BYTES = 64;
  private static final int CACHE_BYTES = 1 << 20;
  private static final int CHECKED_FOOTER_BYTES = 80;

  /** The same cells in the format without a summary, which no build writes any more. */
  private static final String OF_FORMAT_2 =
      """
      7ULvowAAAQAfAAEA51AAAAAAAC9fVRUAAAAsHwABABNQAAAAAADaIPERAAAAdGQHAQACAQABACABAQ8AJAIBEgCj
      AQECAQBDAQIBAiIAYAIBAwEABhcAEwMSAKMDAQQBACM1AgEEEQDjBAEFrAIDABMTAjUCAQUVANAFAQYBAAAAAAAA
      AAABcUsYhQAAAHByRwECAgEGAAEAogYBBwEAAgECAQcQALMABwEIAQADAQIBCBEAswgBCQEABgEDAgEJEgCjCQEK
      AQBDNQIBChEAowoBCwEAAjUCAQsRANALAQwBAAAAAAAAAAABuzSmiAAAACTiFAEBAwEmYQYBAwIBCwABAPABCwEM
      BAGHAWMAAAAAAAAAASdIXqQAAAAO4NAQDEAPAIIhHcAEQrAHNxfyUwAAAB5yBgEDAgELAAEA8AILAQwFAuoBKxcA
      AAAAAAAAAc2uH3UAAAABEAAAAAAAAAABLAAAACUAAAAAAAABUQAAAAoAAAAAAAAAAQAAAAAAAAABAAAAAAAAAAEA
      AAAAAAAADAAAAAAAAAABAAAAAAAAAAwAAAAAAAAAAFyra60AAAACUmVmbG9hdFM=
      """;

  private final MemoryBudget budget = new MemoryBudget(Environment.system(), 1 << 30);
  private final boolean asRun;
  private final List<BlockHandle> blocks = new ArrayList<>();
  private final byte[] seed;
  private final RunOutline outline;

  private SortedFileFuzz(boolean asRun, byte[] seed, List<Integer> blockLengths, int tailBytes) {
    this.asRun = asRun;
    this.seed = seed;
    long offset = 0;
    for (int length : blockLengths) {
      blocks.add(new BlockHandle(offset, length));
      offset += length;
    }
    outline = new RunOutline(0, CELLS, seed.length, tailBytes);
  }

  private static FuzzTarget ofFormat2(boolean asRun) {
    byte[] file = Base64.getMimeDecoder().decode(OF_FORMAT_2);
    return new SortedFileFuzz(asRun, file, List.of(19, 19, 97, 99, 43, 23, 37, 10), 209);
  }

  public static FuzzTarget asFileWithSummary() {
    var lengths = new ArrayList<Integer>();
    var file = new ByteArrayOutputStream();
    var writer =
        new SortedFileWriter(
            part -> {
              lengths.add(part.remaining());
              file.writeBytes(FuzzTarget.bytesOf(part));
            },
            FileLayout.small(BLOCK_BYTES));
    SampleCells.firstOfAFile(CELLS).forEach(writer::add);
    var _ = writer.finish(new WriteHistorySnapshot(new Sequence(1, CELLS), 0, new byte[1]));
    lengths.removeLast(); // the footer
    return new SortedFileFuzz(false, file.toByteArray(), lengths, writer.tailBytes());
  }

  public static FuzzTarget asFile() {
    return ofFormat2(false);
  }

  public static FuzzTarget asRun() {
    return ofFormat2(true);
  }

  @Override
  public void decode(byte[] input) {
    SharedStorage storage = new MemoryStorage(Environment.system());
    try (FileWriter file = storage.createFile(PATH)) {
      file.write(withRightChecksums(Arrays.copyOf(input, seed.length)));
      file.commit();
    }
    try (var meter = MemoryMeter.unlimited(budget, MemoryBudget.Use.READ)) {
      SortedFile file = open(storage);
      for (int row = 0; row < CELLS; row += 2) {
        read(file, SampleCells.beforeRow(row), ReadScope.waiting(meter));
      }
      var _ = file.readCheckpoint();
    } catch (CorruptDataException _) {
      // The read fails.
    }
  }

  @Override
  public List<byte[]> seeds() {
    return List.of(seed);
  }

  private SortedFile open(SharedStorage storage) {
    var cache = new BlockCache(CACHE_BYTES);
    if (!asRun) {
      return SortedFile.open(storage, cache, new FileRef(PATH, seed.length, KeyRange.ALL));
    }
    var run = CheckpointedRun.later(outline, PATH, storage.openFile(PATH), 0);
    return new RunFormat(cache, new Epoch(1), KeyRange.ALL).open(run).file();
  }

  private static void read(SortedFile file, StoredCell key, ReadScope scope) {
    var _ = List.of(file.wouldWaitForRow(key), file.mayHave(key, scope), file.wouldWaitAt(key));
    for (CellCursor cursor : List.of(file.uncachedCursor(scope), file.cursor(scope))) {
      for (StoredCell cell = cursor.seek(key); cell != null; cell = cursor.next()) {
        SampleCells.use(cell);
      }
    }
  }

  private ByteBuffer withRightChecksums(byte[] file) {
    var bytes = ByteBuffer.wrap(file);
    for (BlockHandle block : blocks) {
      int start = (int) block.offset();
      bytes.putInt(start, FuzzTarget.crc32c(file, start + Integer.BYTES, (int) block.end()));
    }
    int footer = file.length - Footer.BYTES;
    int checksumAt = footer + CHECKED_FOOTER_BYTES;
    return bytes.putInt(checksumAt, FuzzTarget.crc32c(file, footer, checksumAt));
  }
}
