package io.refloat.server.checkpoint;

import io.refloat.server.hosting.HostedShard;
import io.refloat.server.hosting.HostedShards;
import io.refloat.server.lifecycle.Lifetime;
import io.refloat.shard.Shard;
import io.refloat.shard.ShardFiles;
import io.refloat.shard.file.FileOutline;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.Epoch;
import io.refloat.storage.StorageException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the list of each shard's {@link FileOutline}s, for the rounds to store. A list that is old
 * or missing only costs an heir some reads, so a round never waits long for one. For the rounds'
 * thread.
 */
final class ShardOutlines {
  private static final Logger log = LoggerFactory.getLogger(ShardOutlines.class);
  private static final int READERS = 4;
  private static final byte[] NONE = new byte[0];

  private final HostedShards shards;
  private final Lifetime lifetime;
  private final long mostBytes;
  private final Map<Epoch, Entry> entries = new ConcurrentHashMap<>();
  private final Queue<Entry> stale = new ConcurrentLinkedQueue<>();
  private final AtomicInteger readers = new AtomicInteger();
  private final AtomicBoolean hasNews = new AtomicBoolean();
  private long updates;

  /** Of all lists, as of the last update and what has been added since. */
  private final AtomicLong bytes = new AtomicLong();

  private static final class Entry {
    volatile ShardFiles files;
    volatile byte[] list = NONE;
    volatile boolean isQueued;

    /** The hash of the files' locators, or 0 if the list could not be made. */
    volatile int locators;

    Entry(ShardFiles files) {
      this.files = files;
    }
  }

  ShardOutlines(HostedShards shards, Lifetime lifetime, long mostBytes) {
    this.shards = shards;
    this.lifetime = lifetime;
    this.mostBytes = mostBytes;
  }

  /** Begins to renew the lists of the shards whose files have changed, and waits a little. */
  void update(Duration wait) throws InterruptedException {
    // Repair moves files seldom, and whatever could not be read may stay so for long.
    boolean isThorough = ++updates % CheckpointPolicy.MOST_INTERVALS == 0;
    Set<Epoch> present = new HashSet<>();
    for (HostedShard hosted : shards.all()) {
      Shard shard = hosted.serving();
      if (shard != null) {
        present.add(hosted.epoch());
        look(hosted.epoch(), shard.files(), isThorough);
      }
    }
    entries.keySet().retainAll(present);
    bytes.set(entries.values().stream().mapToLong(it -> it.list.length).sum());
    var ends = new ArrayList<CompletableFuture<?>>();
    while (ends.size() < Math.min(READERS, stale.size()) && readers.get() < READERS) {
      ends.add(startReader());
    }
    if (!ends.isEmpty()) {
      awaitBriefly(CompletableFuture.allOf(ends.toArray(CompletableFuture<?>[]::new)), wait);
    }
  }

  private void look(Epoch epoch, ShardFiles files, boolean isThorough) {
    Entry entry = entries.get(epoch);
    boolean isStale =
        entry == null
            ? !files.isEmpty()
            : !entry.isQueued
                && (!entry.files.isSameAs(files)
                    || (isThorough && entry.locators != files.locators().hashCode()));
    if (isStale) {
      Entry queued = entries.computeIfAbsent(epoch, _ -> new Entry(files));
      queued.files = files;
      queued.isQueued = true;
      stale.add(queued);
    }
  }

  private CompletableFuture<?> startReader() {
    var ended = new CompletableFuture<Boolean>();
    readers.incrementAndGet();
    lifetime.start(
        "outline-files",
        () -> {
          for (Entry next = stale.poll(); next != null && !lifetime.isOver(); next = stale.poll()) {
            renew(next);
          }
          readers.decrementAndGet();
          ended.complete(true);
        });
    return ended;
  }

  private void renew(Entry entry) {
    try {
      entry.locators = entry.files.locators().hashCode();
      int before = entry.list.length;
      if (bytes.get() - before < mostBytes) {
        entry.list = entry.files.isEmpty() ? NONE : entry.files.outline();
        bytes.addAndGet(entry.list.length - before);
        hasNews.set(true);
      }
    } catch (StorageException | CorruptDataException e) {
      entry.locators = 0;
      log.debug("Could not outline a shard's files: {}", e.getMessage());
    }
    entry.isQueued = false;
  }

  private void awaitBriefly(CompletableFuture<?> work, Duration wait) throws InterruptedException {
    try {
      lifetime.environment().await(work, wait);
    } catch (TimeoutException | ExecutionException _) {
      // A later round will have them.
    }
  }

  /** Whether a list has been renewed since they were last {@linkplain #at taken}. */
  boolean hasNews() {
    return hasNews.get();
  }

  /** Those of the shards of {@code cut}. A list that has not been renewed is the same array. */
  SequencedMap<Epoch, byte[]> at(CheckpointBarrier cut) {
    hasNews.set(false);
    var lists = new LinkedHashMap<Epoch, byte[]>();
    for (CheckpointBarrier.Part part : cut.parts()) {
      Entry entry = entries.get(part.hosted().epoch());
      byte[] list = entry == null ? NONE : entry.list;
      if (list.length > 0) {
        lists.put(part.hosted().epoch(), list);
      }
    }
    return lists;
  }
}
