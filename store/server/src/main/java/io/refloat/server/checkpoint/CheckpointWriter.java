package io.refloat.server.checkpoint;

import static java.util.Objects.requireNonNull;

import io.refloat.server.manifest.CheckpointManifest;
import io.refloat.server.manifest.CheckpointManifest.Listing;
import io.refloat.server.manifest.CheckpointManifest.PlacedList;
import io.refloat.server.manifest.CheckpointManifest.PlacedRun;
import io.refloat.server.manifest.ManifestLocation;
import io.refloat.shard.SealedRuns;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.run.SortedRun;
import io.refloat.storage.FileWriter;
import io.refloat.storage.Locator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Lays out the one file of a round: the runs and the {@link ShardOutlines} that no earlier file
 * has, or only one of the {@link SparseCheckpoints}, and then the manifest.
 */
final class CheckpointWriter {
  private final long number;
  private final CheckpointManifest before;
  private final Map<Long, Locator> locators = new HashMap<>();
  private final SequencedMap<Long, Locator> earlierFiles = new LinkedHashMap<>();
  private final SequencedMap<Epoch, Listing> epochs = new LinkedHashMap<>();
  private final SequencedMap<Epoch, PlacedList> placedLists = new LinkedHashMap<>();
  private final List<byte[]> newLists = new ArrayList<>();
  private final List<SortedRun> newRuns = new ArrayList<>();
  private final Map<Long, Long> fileBytes;
  private final Set<Long> sparse;
  private long length;
  private final Written recorded;
  private final SequencedMap<Epoch, byte[]> outlines;

  /**
   * A manifest that is on storage.
   *
   * @param fileBytes of runs and outlines in each of its files, needed or not
   * @param outlines the contents of those that the manifest refers to
   */
  record Written(
      CheckpointManifest manifest,
      ManifestLocation place,
      Map<Long, Long> fileBytes,
      Map<Epoch, byte[]> outlines) {
    static Written nothing() {
      return new Written(
          CheckpointManifest.empty(),
          new ManifestLocation(0, Locator.NONE, 0, 0),
          Map.of(),
          Map.of());
    }

    /** For a round that is to write all outlines again. */
    Written withoutOutlines() {
      return new Written(manifest, place, fileBytes, Map.of());
    }
  }

  /** Refers to no file but those of the manifest that was recorded last: any other may be gone. */
  CheckpointWriter(
      long number,
      CheckpointBarrier cut,
      Written recorded,
      SequencedMap<Epoch, byte[]> outlines,
      boolean hasRoom) {
    this.recorded = recorded;
    this.outlines = outlines;
    this.number = number;
    this.before = recorded.manifest();
    locators.putAll(before.earlierFiles());
    locators.put(recorded.place().file(), recorded.place().locator());
    fileBytes = recorded.fileBytes();
    sparse = hasRoom ? SparseCheckpoints.choose(neededBytesByFile(cut), fileBytes) : Set.of();
    cut.parts().forEach(part -> list(part.hosted().epoch(), part.sealed()));
    outlines.forEach((epoch, list) -> placedLists.put(epoch, place(epoch, list)));
  }

  private Map<Long, Long> neededBytesByFile(CheckpointBarrier cut) {
    var needed = new TreeMap<Long, Long>();
    for (CheckpointBarrier.Part part : cut.parts()) {
      Listing listed = before.of(part.hosted().epoch());
      for (PlacedRun old : listed.runs()) {
        if (hasSameEdits(listed, part.sealed())
            || part.sealed().runs().stream().anyMatch(it -> it.outline().equals(old.outline()))) {
          needed.merge(old.file(), (long) old.outline().bytes(), Long::sum);
        }
      }
    }
    for (Epoch epoch : outlines.keySet()) {
      PlacedList old = findList(epoch);
      if (old != null) {
        needed.merge(old.file(), (long) old.bytes(), Long::sum);
      }
    }
    return needed;
  }

  /** Whether its manifest would say anything that the one before does not. */
  boolean hasNews() {
    return !epochs.equals(before.epochs()) || !placedLists.equals(before.outlines());
  }

  Written writeTo(FileWriter file) {
    newRuns.forEach(run -> run.writeTo(file));
    newLists.forEach(list -> file.write(ByteBuffer.wrap(list)));
    var manifest = new CheckpointManifest(earlierFiles, epochs, placedLists);
    byte[] bytes = manifest.encode();
    file.write(ByteBuffer.wrap(bytes));
    file.write(CheckpointManifest.trailer(bytes.length));
    var sizes = new HashMap<>(fileBytes);
    sizes.keySet().retainAll(earlierFiles.keySet());
    sizes.put(number, length);
    return new Written(
        manifest,
        new ManifestLocation(number, file.commit(), length, bytes.length),
        sizes,
        outlines);
  }

  private PlacedList place(Epoch epoch, byte[] list) {
    PlacedList old = findList(epoch);
    if (old != null && keeps(old.file())) {
      return old;
    }
    var placed = new PlacedList(number, length, list.length);
    newLists.add(list);
    length += list.length;
    return placed;
  }

  private @Nullable PlacedList findList(Epoch epoch) {
    return Arrays.equals(outlines.get(epoch), recorded.outlines().get(epoch))
        ? before.outlines().get(epoch)
        : null;
  }

  /** Refers to an earlier file, unless that is to go. */
  private boolean keeps(long file) {
    if (sparse.contains(file)) {
      return false;
    }
    earlierFiles.put(file, requireNonNull(locators.get(file)));
    return true;
  }

  private void list(Epoch epoch, SealedRuns sealed) {
    Listing listed = before.of(epoch);
    if (hasSameEdits(listed, sealed)
        && listed.runs().stream().noneMatch(it -> sparse.contains(it.file()))) {
      listed.runs().forEach(it -> keeps(it.file()));
      epochs.put(epoch, listed);
      return;
    }
    var runs = new ArrayList<PlacedRun>();
    sealed.runs().forEach(run -> runs.add(place(run, listed)));
    var listing = new Listing(sealed.flushedThrough(), runs);
    if (!listing.equals(Listing.NOTHING)) {
      epochs.put(epoch, listing);
    }
  }

  /** If so, the runs have at most been merged, which is not worth storing until the next edit. */
  private static boolean hasSameEdits(Listing listed, SealedRuns sealed) {
    return !listed.runs().isEmpty()
        && !sealed.runs().isEmpty()
        && listed.flushedThrough() == sealed.flushedThrough()
        && listed.runs().getLast().outline().through()
            == sealed.runs().getLast().outline().through();
  }

  private PlacedRun place(SortedRun run, Listing listed) {
    PlacedRun old = find(run, listed);
    if (old != null && keeps(old.file())) {
      return old;
    }
    var placed = new PlacedRun(run.outline(), number, length);
    newRuns.add(run);
    length += run.outline().bytes();
    return placed;
  }

  private static @Nullable PlacedRun find(SortedRun run, Listing listed) {
    for (PlacedRun old : listed.runs()) {
      if (old.outline().equals(run.outline())) {
        return old;
      }
    }
    return null;
  }
}
