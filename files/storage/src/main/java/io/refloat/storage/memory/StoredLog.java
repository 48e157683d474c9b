package io.refloat.storage.memory;

import io.refloat.environment.Signal;
import io.refloat.storage.FencedLog;
import io.refloat.storage.Locator;
import io.refloat.storage.LogReader;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** A log's entries. It trims exactly, and has short spans so that small tests get several. */
final class StoredLog implements Stored {
  private static final int ENTRIES_PER_SPAN = 64;

  private final StoragePath path;
  private final Locator locator;
  private final Capacity capacity;
  private final List<byte[]> entries = new ArrayList<>();
  private final Set<Signal> followers = new LinkedHashSet<>();
  private long first;
  private boolean fenced;
  private boolean deleted;
  private long lostBefore;
  private boolean isFenceHindered;

  StoredLog(StoragePath path, long serial, Capacity capacity) {
    this.capacity = capacity;
    this.path = path;
    this.locator = Stored.locatorOf(path, serial);
  }

  @Override
  public Locator locator() {
    return locator;
  }

  String name() {
    return path.name();
  }

  /** Returns the number of the first entry added. */
  synchronized long append(List<byte[]> added) {
    requireLive();
    long number = end();
    entries.addAll(added);
    capacity.add(bytesOf(added));
    wakeFollowers();
    return number;
  }

  synchronized boolean isLive() {
    return !fenced;
  }

  synchronized void trim(long before) {
    requireLive();
    long newFirst = Math.clamp(before, first, end());
    drop(entries.subList(0, index(newFirst)));
    first = newFirst;
  }

  /** If there is nothing new, {@code follower} is raised when there is. */
  synchronized LogReader.Next read(long from, long to, Signal follower) {
    if (deleted) {
      throw new StorageException(Reason.NOT_FOUND, path + " has been deleted");
    }
    if (from < first) {
      throw new StorageException(Reason.TRIMMED, path + " begins at " + first + ", not " + from);
    }
    if (from < lostBefore) {
      throw Stored.noCopyAnswers(path);
    }
    if (from < Math.min(end(), to)) {
      return new LogReader.Entries(
          from, spanFrom(from).stream().limit(to - from).map(byte[]::clone).toList());
    }
    if (fenced || from >= to) {
      return new LogReader.End();
    }
    followers.add(follower);
    return new LogReader.Idle();
  }

  synchronized FencedLog fence() {
    if (isFenceHindered) {
      throw Stored.noCopyAnswers(path);
    }
    fenced = true;
    wakeFollowers();
    return new FencedLog(first, end(), spans());
  }

  synchronized List<FencedLog.Span> spans() {
    var spans = new ArrayList<FencedLog.Span>();
    for (long from = first; from < end(); from += ENTRIES_PER_SPAN) {
      List<byte[]> span = spanFrom(from);

      spans.add(new FencedLog.Span(from, from + span.size(), bytesOf(span), locator));
    }
    return spans;
  }

  synchronized void loseFrom(long entry) {
    drop(entries.subList(index(entry), entries.size()));
  }

  @Override
  public synchronized void loseCopies(boolean hindersFence) {
    lostBefore = end();
    isFenceHindered |= hindersFence && !fenced;
  }

  synchronized void damage(long entry, UnaryOperator<byte[]> damage) {
    entries.set(index(entry), damage.apply(entries.get(index(entry)).clone()));
  }

  @Override
  public synchronized void delete() {
    fenced = true;
    deleted = true;
    drop(entries);
    wakeFollowers();
  }

  private void drop(List<byte[]> some) {
    capacity.add(-bytesOf(some));
    some.clear();
  }

  private static long bytesOf(List<byte[]> some) {
    return some.stream().mapToLong(entry -> entry.length).sum();
  }

  private List<byte[]> spanFrom(long from) {
    return entries.subList(index(from), index(Math.min(from + ENTRIES_PER_SPAN, end())));
  }

  private long end() {
    return first + entries.size();
  }

  private int index(long entry) {
    return Math.toIntExact(entry - first);
  }

  private void wakeFollowers() {
    followers.forEach(Signal::raise);
    followers.clear();
  }

  private void requireLive() {
    if (fenced) {
      throw new StorageException(Reason.FENCED, path + " has been fenced");
    }
  }
}
