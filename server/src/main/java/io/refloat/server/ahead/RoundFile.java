package io.refloat.server.ahead;

import static java.util.Objects.requireNonNull;

import io.refloat.server.ahead.Manifest.Listing;
import io.refloat.server.ahead.Manifest.PlacedRun;
import io.refloat.shard.Sealed;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.run.Run;
import io.refloat.storage.FileWriter;
import io.refloat.storage.Locator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** Lays out the one file of a round: the runs that no earlier file has, and then the manifest. */
final class RoundFile {
  private final long number;
  private final Manifest before;
  private final Map<Long, Locator> locators = new HashMap<>();
  private final SequencedMap<Long, Locator> earlierFiles = new LinkedHashMap<>();
  private final SequencedMap<Epoch, Listing> epochs = new LinkedHashMap<>();
  private final List<Run> newRuns = new ArrayList<>();
  private long length;

  /** A manifest that is on storage. */
  record Written(Manifest manifest, ManifestPlace place) {
    static Written nothing() {
      return new Written(Manifest.empty(), new ManifestPlace(0, Locator.NONE, 0, 0));
    }
  }

  /** Refers to no file but those of the manifest that was recorded last: any other may be gone. */
  RoundFile(long number, Cut cut, Written recorded) {
    this.number = number;
    this.before = recorded.manifest();
    locators.putAll(before.earlierFiles());
    locators.put(recorded.place().file(), recorded.place().locator());
    cut.parts().forEach(part -> list(part.hosted().epoch(), part.sealed()));
  }

  /** Whether its manifest would say anything that the one before does not. */
  boolean hasNews() {
    return !epochs.equals(before.epochs());
  }

  Written writeTo(FileWriter file) {
    newRuns.forEach(run -> run.writeTo(file));
    var manifest = new Manifest(earlierFiles, epochs);
    byte[] bytes = manifest.encode();
    file.write(ByteBuffer.wrap(bytes));
    return new Written(manifest, new ManifestPlace(number, file.commit(), length, bytes.length));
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
    for (PlacedRun old : listed.runs()) {
      if (old.outline().equals(run.outline())) {
        earlierFiles.put(old.file(), requireNonNull(locators.get(old.file())));
        return old;
      }
    }
    var placed = new PlacedRun(run.outline(), number, length);
    newRuns.add(run);
    length += run.outline().bytes();
    return placed;
  }
}
