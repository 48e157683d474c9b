package io.refloat.server.manifest;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.refloat.protocol.manifest.EpochRuns;
import io.refloat.protocol.manifest.StoredManifest;
import io.refloat.protocol.manifest.StoredRun;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.RunOutline;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileRemains;
import io.refloat.storage.Locator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Where the runs of a server's shards lie. Its maps are not changed once it has been made.
 *
 * @param earlierFiles by number, those that hold runs or outlines, apart from the manifest's own
 * @param outlines where the list of the outlines of each epoch's files lies, if it has one
 */
public record CheckpointManifest(
    SequencedMap<Long, Locator> earlierFiles,
    SequencedMap<Epoch, Listing> epochs,
    SequencedMap<Epoch, PlacedList> outlines) {
  /** A file's manifest is followed by its length and this mark, "Manifest". */
  private static final long MARK = 0x4d616e6966657374L;

  private static final int TRAILER_BYTES = Integer.BYTES + Long.BYTES;

  /**
   * The edits of one epoch.
   *
   * @param flushedThrough those up to this counter are in recorded files
   * @param runs those that follow, in order
   */
  public record Listing(long flushedThrough, List<PlacedRun> runs) {
    public static final Listing NOTHING = new Listing(0, List.of());
  }

  public record PlacedRun(RunOutline outline, long file, long offset) {}

  public record PlacedList(long file, long offset, int bytes) {}

  public static CheckpointManifest empty() {
    return new CheckpointManifest(
        new LinkedHashMap<>(), new LinkedHashMap<>(), new LinkedHashMap<>());
  }

  /** What lets a manifest of this length be found when nobody has a record of its place. */
  public static ByteBuffer trailer(int bytes) {
    return ByteBuffer.allocate(TRAILER_BYTES).putInt(bytes).putLong(MARK).flip();
  }

  /** Empty if it is lost, or an earlier release wrote the file, with no trailer. */
  public static Optional<CheckpointManifest> atEndOf(List<FileRemains> remains) {
    if (remains.isEmpty()) {
      return Optional.empty();
    }
    FileReader file = remains.getFirst().file();
    long end = file.length() - TRAILER_BYTES;
    if (!FileRemains.cover(remains, end, file.length())) {
      return Optional.empty();
    }
    ByteBuffer trailer = file.read(end, TRAILER_BYTES);
    int bytes = trailer.getInt();
    return trailer.getLong() == MARK && FileRemains.cover(remains, end - bytes, end)
        ? Optional.of(decode(file.read(end - bytes, bytes)))
        : Optional.empty();
  }

  /** All that any of these manifests has in those files, each edit once. It may have gaps. */
  public static CheckpointManifest ofRunsIn(Set<Long> files, List<CheckpointManifest> manifests) {
    CheckpointManifest joined = empty();
    for (CheckpointManifest manifest : manifests) {
      manifest.epochs.forEach(
          (epoch, listing) -> {
            Listing before = joined.of(epoch);
            Stream<PlacedRun> more = listing.runs.stream().filter(run -> files.contains(run.file));
            joined.epochs.put(
                epoch,
                new Listing(
                    Math.max(before.flushedThrough, listing.flushedThrough),
                    outermost(Stream.concat(before.runs.stream(), more))));
          });
    }
    return joined;
  }

  /** Runs are merged whole, so of two that overlap, one has all of the other. */
  private static List<PlacedRun> outermost(Stream<PlacedRun> runs) {
    var kept = new ArrayList<PlacedRun>();
    runs.sorted(
            Comparator.<PlacedRun>comparingLong(run -> run.outline.after())
                .thenComparingLong(run -> -run.outline.through()))
        .forEachOrdered(
            run -> {
              if (kept.isEmpty() || run.outline.after() >= kept.getLast().outline.through()) {
                kept.add(run);
              }
            });
    return kept;
  }

  public Listing of(Epoch epoch) {
    return epochs.getOrDefault(epoch, Listing.NOTHING);
  }

  public byte[] encode() {
    var stored = StoredManifest.newBuilder();
    earlierFiles.forEach(
        (number, locator) ->
            stored
                .addFilesBuilder()
                .setNumber(number)
                .setLocator(ByteString.copyFrom(locator.toBytes())));
    for (Map.Entry<Epoch, Listing> listed : epochs.entrySet()) {
      stored
          .addEpochsBuilder()
          .setEpoch(listed.getKey().value())
          .setFlushedThrough(listed.getValue().flushedThrough())
          .addAllRuns(
              listed.getValue().runs().stream().map(CheckpointManifest::encodeRun).toList());
    }
    outlines.forEach(
        (epoch, list) ->
            stored
                .addOutlinesBuilder()
                .setEpoch(epoch.value())
                .setFile(list.file())
                .setOffset(list.offset())
                .setBytes(list.bytes()));
    return stored.build().toByteArray();
  }

  public static CheckpointManifest decode(ByteBuffer bytes) {
    StoredManifest stored;
    try {
      stored = StoredManifest.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new CorruptDataException("a manifest cannot be read: " + e.getMessage());
    }
    var files = new LinkedHashMap<Long, Locator>();
    stored
        .getFilesList()
        .forEach(
            file ->
                files.put(file.getNumber(), Locator.fromBytes(file.getLocator().toByteArray())));
    var epochs = new LinkedHashMap<Epoch, Listing>();
    for (EpochRuns listed : stored.getEpochsList()) {
      List<PlacedRun> runs =
          listed.getRunsList().stream().map(CheckpointManifest::decodeRun).toList();
      epochs.put(new Epoch(listed.getEpoch()), new Listing(listed.getFlushedThrough(), runs));
    }
    var outlines = new LinkedHashMap<Epoch, PlacedList>();
    stored
        .getOutlinesList()
        .forEach(
            list ->
                outlines.put(
                    new Epoch(list.getEpoch()),
                    new PlacedList(list.getFile(), list.getOffset(), list.getBytes())));
    return new CheckpointManifest(files, epochs, outlines);
  }

  private static StoredRun encodeRun(PlacedRun run) {
    return StoredRun.newBuilder()
        .setFile(run.file())
        .setOffset(run.offset())
        .setBytes(run.outline().bytes())
        .setTailBytes(run.outline().tailBytes())
        .setAfter(run.outline().after())
        .setThrough(run.outline().through())
        .build();
  }

  private static PlacedRun decodeRun(StoredRun run) {
    return new PlacedRun(
        new RunOutline(run.getAfter(), run.getThrough(), run.getBytes(), run.getTailBytes()),
        run.getFile(),
        run.getOffset());
  }
}
