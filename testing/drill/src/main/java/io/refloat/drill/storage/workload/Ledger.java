package io.refloat.drill.storage.workload;

import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/** What storage should hold by now. Safe to use from any thread. */
final class Ledger {
  private final List<Stored> kept = new ArrayList<>();
  private final Set<StoragePath> uncertain = new HashSet<>();
  private final List<Stored> deletedInDoubt = new ArrayList<>();
  private final LongAdder acknowledged = new LongAdder();

  synchronized void keep(Stored stored) {
    kept.add(stored);
  }

  /** A call that would make this name had no answer. It may take effect even after a deletion. */
  synchronized void doubt(StoragePath path) {
    uncertain.add(path);
  }

  synchronized boolean isInDoubt(StoragePath path) {
    return uncertain.contains(path);
  }

  synchronized void deleted(Stored stored) {
    if (isInDoubt(stored.path())) {
      deletedInDoubt.add(stored);
    }
  }

  /** Their names may come back, so a listing cannot show whether their contents have too. */
  synchronized List<Stored> deletedInDoubt() {
    return List.copyOf(deletedInDoubt);
  }

  /** Takes one out, so that its taker alone may check or delete it. */
  synchronized Optional<Stored> take(RandomGenerator random) {
    return kept.isEmpty()
        ? Optional.empty()
        : Optional.of(kept.remove(random.nextInt(kept.size())));
  }

  synchronized List<Stored> all() {
    return List.copyOf(kept);
  }

  synchronized int size() {
    return kept.size();
  }

  /** Only for when nobody is at work. Catches a deleted or abandoned name that has come back. */
  synchronized void verifyListing(Collection<StoragePath> listed) {
    var unexplained = new HashSet<>(listed);
    BrokenPromise.unless(unexplained.size() == listed.size(), "a name is listed twice");
    for (Stored stored : kept) {
      BrokenPromise.unless(unexplained.remove(stored.path()), "%s is not listed", stored.path());
    }
    unexplained.removeAll(uncertain);
    BrokenPromise.unless(
        unexplained.isEmpty(),
        "%d names are listed that were deleted or never made, such as %s",
        unexplained.size(),
        unexplained.stream().findAny().map(StoragePath::name).orElse(""));
  }

  void countAcknowledged() {
    acknowledged.increment();
  }

  long acknowledgedCount() {
    return acknowledged.sum();
  }
}
