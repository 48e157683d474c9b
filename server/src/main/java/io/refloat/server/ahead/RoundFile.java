package io.refloat.server.ahead;

import static java.util.Objects.requireNonNull;

import io.refloat.server.ahead.Manifest.Listing;
import io.refloat.server.ahead.Manifest.PlacedList;
import io.refloat.server.ahead.Manifest.PlacedRun;
import io.refloat.shard.Sealed;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.run.Run;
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
 * SparseFiles}, the {@link HotLists} that no file of those runs has, and then the manifest.
 */
final class RoundFile {
  private final long number;
  private final Manifest before;
  private final Map<Long, Locator> locators = new HashMap<>();
  private final SequencedMap<Long, Locator> earlierFiles = new LinkedHashMap<>();
  private final SequencedMap<Epoch, Listing> epochs = new LinkedHashMap<>();
  private final List<Run> newRuns = new ArrayList<>();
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
      Manifest manifest,
      ManifestPlace place,
      Map<Long, Long> fileBytes,
      Map<Epoch, byte[]> hotLists) {
    static Written nothing() {
      return new Written(
          Manifest.empty(), new ManifestPlace(0, Locator.NONE, 0, 0), Map.of(), Map.of());
    }
  }

  /** Refers to no file but those of the manifest that was recorded last: any other may be gone. */
  RoundFile(
      long number,
      Cut cut,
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
    sparse = hasRoom ? SparseFiles.choose(neededBytesByFile(cut), fileBytes) : Set.of();
    cut.parts().forEach(part -> list(part.hosted().epoch(), part.sealed()));
  }

  private Map<Long, Long> neededBytesByFile(Cut cut) {
    var needed = new TreeMap<Long, Long>();
    for (Cut.Part part : cut.parts()) {
      for (Run run : part.sealed().runs()) {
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
    var manifest = new Manifest(earlierFiles, epochs, writeHotLists(file));
    byte[] bytes = manifest.encode();
    file.write(ByteBuffer.wrap(bytes));
    file.write(Manifest.trailer(bytes.length));
    var sizes = new HashMap<>(fileBytes);
    sizes.keySet().retainAll(earlierFiles.keySet());
    sizes.put(number, runBytes);
    return new Written(
        manifest, new ManifestPlace(number, file.commit(), length, bytes.length), sizes, hotLists);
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

  private void list(Epoch epoch, Sealed sealed) {
    var runs = new ArrayList<PlacedRun>();
    sealed.runs().forEach(run -> runs.add(place(run, before.of(epoch))));
    var listing = new Listing(sealed.flushedThrough(), runs);
    if (!listing.equals(Listing.NOTHING)) {
      epochs.put(epoch, listing);
    }
  }

  private PlacedRun place(Run run, Listing listed) {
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

  private static @Nullable PlacedRun find(Run run, Listing listed) {
    for (PlacedRun old : listed.runs()) {
      if (old.outline().equals(run.outline())) {
        return old;
      }
    }
    return null;
  }
}
