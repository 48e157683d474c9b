package io.refloat.drill.rackloss;

import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Canaries.Answers;
import io.refloat.drill.rackloss.Fall.Orphan;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds out when this member's part of one server's shards are back. Its requests are sent once,
 * and wait in an ordinary client like any others. Each answer is timed as it arrives, so no figure
 * depends on how often anybody looks. Safe from any thread.
 */
final class Probe {
  /** If the map has a shard on its server for so long after an answer, that server answered. */
  private static final long AGAIN_AFTER_NANOS = Duration.ofSeconds(2).toNanos();

  /** A shard's check-and-puts go one after another, so false alarms must not pile them up. */
  private static final int MOST_UNDER_WAY = 2;

  private final ServerStatus server;
  private final Predicate<RowRange> isOwn;
  private final Function<RowRange, CompletableFuture<Question>> planter;
  private final LongSupplier clock;
  private final NavigableMap<Long, Shard> held = new TreeMap<>(Long::compareUnsigned);

  /** A shard that left may have done so because of the fault, until the server is heard again. */
  private final List<Shard> left = new ArrayList<>();

  /** Asks a shard whose canaries have been planted. */
  interface Question extends Supplier<CompletableFuture<Orphan>> {}

  private static final class Shard {
    final RowRange rows;
    final CompletableFuture<Question> planted;
    final List<CompletableFuture<Orphan>> tries = new ArrayList<>();
    final List<CompletableFuture<Orphan>> underWay = new ArrayList<>();
    long leftNanos;

    Shard(RowRange rows, CompletableFuture<Question> planted) {
      this.rows = rows;
      this.planted = planted;
    }

    void ask() {
      tries.add(planted.thenCompose(Question::get));
      underWay.add(tries.getLast());
    }

    boolean mayBeAsked() {
      underWay.removeIf(CompletableFuture::isDone);
      return planted.isDone() && underWay.size() < MOST_UNDER_WAY;
    }

    boolean isBack() {
      return !tries.isEmpty() && tries.getLast().isDone();
    }
  }

  Probe(
      ServerStatus server,
      Predicate<RowRange> isOwn,
      Function<RowRange, CompletableFuture<Question>> planter,
      LongSupplier clock) {
    this.server = server;
    this.isOwn = isOwn;
    this.planter = planter;
    this.clock = clock;
  }

  ServerStatus server() {
    return server;
  }

  /** The server has these rows, or is opening them. Their canaries are planted meanwhile. */
  synchronized void hold(RowRange rows) {
    Shard known = held.get(rows.first());
    if (known == null || !known.rows.equals(rows)) {
      release(rows);
      if (isOwn.test(rows)) {
        held.put(rows.first(), new Shard(rows, planter.apply(rows)));
      }
    }
  }

  /** Another server has these rows, or is opening them. */
  synchronized void release(RowRange rows) {
    for (var entry = held.floorEntry(rows.last());
        entry != null && Long.compareUnsigned(entry.getValue().rows.last(), rows.first()) >= 0;
        entry = held.floorEntry(rows.last())) {
      Shard shard = Objects.requireNonNull(held.remove(entry.getKey()));
      shard.leftNanos = clock.getAsLong();
      left.add(shard);
    }
  }

  /** The server has answered a call that was sent then, so any earlier silence was no fault. */
  synchronized void heard(long sentNanos) {
    left.removeIf(shard -> shard.leftNanos < sentNanos);
    all().forEach(shard -> shard.tries.clear());
  }

  synchronized CompletableFuture<Void> planted() {
    return allOf(all().map(shard -> shard.planted).toList());
  }

  synchronized int shards() {
    return held.size() + left.size();
  }

  /** How many of the shards have answered. */
  synchronized int back() {
    return (int) all().filter(Shard::isBack).count();
  }

  /** Whether every shard has answered, and is elsewhere. */
  synchronized boolean isOver() {
    return held.isEmpty() && back() == shards();
  }

  /** Asks every shard. */
  synchronized CompletableFuture<List<Orphan>> send() {
    all().forEach(shard -> shard.tries.clear());
    all().forEach(Shard::ask);
    List<CompletableFuture<Orphan>> tries = all().map(shard -> shard.tries.getLast()).toList();
    return allOf(tries).thenApply(_ -> tries.stream().map(CompletableFuture::join).toList());
  }

  /** Asks the shards that have not been asked, and those for which the server itself answered. */
  synchronized void sendLacking() {
    long longAgo = clock.getAsLong() - AGAIN_AFTER_NANOS;
    all().filter(shard -> shard.tries.isEmpty() && shard.mayBeAsked()).toList().forEach(Shard::ask);
    held.values().stream()
        .filter(shard -> shard.isBack() && shard.tries.getLast().join().backNanos() < longAgo)
        .forEach(Shard::ask);
  }

  /** How many of the shards have not answered since the server was last heard. */
  synchronized long unanswered() {
    return all().filter(shard -> shard.tries.stream().noneMatch(CompletableFuture::isDone)).count();
  }

  /** Those since then, so perhaps several of one shard. One with none counts as back only now. */
  synchronized List<Orphan> answers() {
    long now = clock.getAsLong();
    var answers = new ArrayList<Orphan>();
    for (Shard shard : all().toList()) {
      List<Orphan> own =
          shard.tries.stream()
              .filter(CompletableFuture::isDone)
              .map(CompletableFuture::join)
              .toList();
      answers.addAll(
          own.isEmpty()
              ? List.of(new Orphan(new Answers(shard.rows, now, now, now, now), null))
              : own);
    }
    return answers;
  }

  private Stream<Shard> all() {
    return Stream.concat(held.values().stream(), left.stream());
  }

  private static CompletableFuture<Void> allOf(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
  }
}
