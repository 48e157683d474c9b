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
 * Lays out the one file of a round: the runs that no earlier file has, those of {@link
 * SparseCheckpoints}, the {@link HotBlockLists} that no file of those runs has, and then the
 * manifest.
 */
final class CheckpointWriter {
  private final long number;
  private final CheckpointManifest before;
  private final Map<Long, Locator> locators = new HashMap<>();
  private final SequencedMap<Long, Locator> earlierFiles = new LinkedHashMap<>();
  private final SequencedMap<Epoch, Listing> epochs = new LinkedHashMap<>();
  private final List<SortedRun> newRuns = new ArrayList<>();
  private final Map<Long, Long> fileBytes;
  private final Set<Long> sparse;
  private long length;
  private final Written recorded;
  private final SequencedMap<Epoch, byte[]> hotLists;

  /**
   * A manifest that is on storage.
   *
   * @param fileBytes of runs in each of its files, needed or not
   * @param hotLists the contents of those that the manifest refers to
   */
  record Written(
      CheckpointManifest manifest,
      ManifestLocation place,
      Map<Long, Long> fileBytes,
      Map<Epoch, byte[]> hotLists) {
    static Written nothing() {
      return new Written(
          CheckpointManifest.empty(),
          new ManifestLocation(0, Locator.NONE, 0, 0),
          Map.of(),
          Map.of());
    }
  }

  /** Refers to no file but those of the manifest that was recorded last: any other may be gone. */
  CheckpointWriter(
      long number,
      CheckpointBarrier cut,
      Written recorded,
      SequencedMap<Epoch, byte[]> hotLists,
      boolean hasRoom) {
    this.recorded = recorded;
    this.hotLists = hotLists;
    this.number = number;
    this.before = recorded.manifest();
    locators.putAll(before.earlierFiles());
    locators.put(recorded.place().file(), recorded.place().locator());
    fileBytes = recorded.fileBytes();
    sparse = hasRoom ? SparseCheckpoints.choose(neededBytesByFile(cut), fileBytes) : Set.of();
    cut.parts().forEach(part -> list(part.hosted().epoch(), part.sealed()));
  }

  private Map<Long, Long> neededBytesByFile(CheckpointBarrier cut) {
    var needed = new TreeMap<Long, Long>();
    for (CheckpointBarrier.Part part : cut.parts()) {
      for (SortedRun run : part.sealed().runs()) {
        PlacedRun old = find(run, before.of(part.hosted().epoch()));
        if (old != null) {
          needed.merge(old.file(), (long) run.outline().bytes(), Long::sum);
        }
      }
    }
    return needed;
  }

  /** Whether its manifest would say anything that the one before does not. */
  boolean hasNews() {
    return !epochs.equals(before.epochs())
        || !hotLists.keySet().stream().allMatch(this::hasSameList);
  }

  Written writeTo(FileWriter file) {
    newRuns.forEach(run -> run.writeTo(file));
    long runBytes = length;
    var manifest = new CheckpointManifest(earlierFiles, epochs, writeHotLists(file));
    byte[] bytes = manifest.encode();
    file.write(ByteBuffer.wrap(bytes));
    file.write(CheckpointManifest.trailer(bytes.length));
    var sizes = new HashMap<>(fileBytes);
    sizes.keySet().retainAll(earlierFiles.keySet());
    sizes.put(number, runBytes);
    return new Written(
        manifest,
        new ManifestLocation(number, file.commit(), length, bytes.length),
        sizes,
        hotLists);
  }

  /** A list never keeps a file: if no run does, the list is written again. */
  private SequencedMap<Epoch, PlacedList> writeHotLists(FileWriter file) {
    var placed = new LinkedHashMap<Epoch, PlacedList>();
    hotLists.forEach(
        (epoch, list) -> {
          PlacedList old = before.hotLists().get(epoch);
          if (old != null && earlierFiles.containsKey(old.file()) && hasSameList(epoch)) {
            placed.put(epoch, old);
          } else {
            placed.put(epoch, new PlacedList(number, length, list.length));
            file.write(ByteBuffer.wrap(list));
            length += list.length;
          }
        });
    return placed;
  }

  private boolean hasSameList(Epoch epoch) {
    return Arrays.equals(hotLists.get(epoch), recorded.hotLists().get(epoch));
  }

  private void list(Epoch epoch, SealedRuns sealed) {
    var runs = new ArrayList<PlacedRun>();
    sealed.runs().forEach(run -> runs.add(place(run, before.of(epoch))));
    var listing = new Listing(sealed.flushedThrough(), runs);
    if (!listing.equals(Listing.NOTHING)) {
      epochs.put(epoch, listing);
    }
  }

  private PlacedRun place(SortedRun run, Listing listed) {
    PlacedRun old = find(run, listed);
    if (old != null && !sparse.contains(old.file())) {
      earlierFiles.put(old.file(), requireNonNull(locators.get(old.file())));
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
