package io.refloat.shard.edit;

import io.refloat.environment.ClusterInstant;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.WriterLag;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Judges the timestamps that a change brings by how far its sender's clock is behind. */
final class SenderLag {
  private final Change change;
  private final ClusterInstant now;

  /** The families with no limit on age that get timestamps from a sender who is behind. */
  private Set<FamilySpec> stampedFromBehind = Set.of();

  SenderLag(Change change, ClusterInstant now) {
    this.change = change;
    this.now = now;
  }

  /** Throws a {@code SenderBehindException} if the cell would expire before its sender expects. */
  void admit(FamilySpec family, long timestamp) {
    family.requireAgreedAge(timestamp, change.senderMicros(), now.micros());
    if (family.maxAgeMicros() <= 0 && micros() > 0) {
      stampedFromBehind = stampedFromBehind.isEmpty() ? new LinkedHashSet<>() : stampedFromBehind;
      stampedFromBehind.add(family);
    }
  }

  boolean matters() {
    return !stampedFromBehind.isEmpty();
  }

  List<WriterLag> byFamily() {
    var rows = new KeyRange(change.row(), Arrays.copyOf(change.row(), change.row().length + 1));
    return stampedFromBehind.stream()
        .map(
            it ->
                new WriterLag(
                    it.id(),
                    it.limitsVersion(),
                    rows,
                    now.micros(),
                    micros(),
                    it.inherited().shiftAt(now)))
        .toList();
  }

  private long micros() {
    return WriterLag.between(change.senderMicros(), now.micros());
  }
}
