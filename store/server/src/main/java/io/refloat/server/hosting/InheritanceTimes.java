package io.refloat.server.hosting;

import io.refloat.environment.Environment;
import io.refloat.protocol.control.HeirReport;
import io.refloat.protocol.control.InspectReply;
import io.refloat.protocol.control.PrepareRequest;
import io.refloat.server.recovery.UnflushedEdits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * What this server lately inherited from each dead one, and when. So one loss can be told apart
 * from the moves and false suspicions that follow it. Not thread-safe.
 */
final class InheritanceTimes {
  /** Longer than any shard may be offline. */
  private static final Duration KEPT_FOR = Duration.ofMinutes(2);

  private final Environment environment;

  /** By the owner's incarnation, and the least recent first. */
  private final SequencedMap<Long, Account> accounts = new LinkedHashMap<>();

  /** Times are by the wall clock. */
  private static final class Account {
    final HeirReport.Builder report = HeirReport.newBuilder();
    Supplier<HeirReport> whole = HeirReport::getDefaultInstance;
    final List<HostedShardId> shards = new ArrayList<>();
    long toldMicros;
    long tailsReadMicros;
    long openedMicros;
    long usedNanos;
  }

  /** The sum of some accounts. {@code whole} blocks briefly, and has what the process used. */
  record Sum(InspectReply times, Set<HostedShardId> shards, Supplier<HeirReport> whole) {}

  InheritanceTimes(Environment environment) {
    this.environment = environment;
  }

  /** The incarnation whose death left the shard to this server, unless it was handed over. */
  private static Optional<Long> lastOwnerOf(ShardAssignment shard) {
    return shard.bequests().stream()
        .max(Comparator.comparingLong((UnflushedEdits it) -> it.epoch().value()))
        .filter(it -> !it.log().isHandover())
        .map(it -> it.log().incarnation());
  }

  void prepared(PrepareRequest request) {
    HeirReport.Builder report = accountOf(request.getOwner()).report;
    if (request.getOpensCount() > 0) {
      report.setDraftedMicros(environment.wallMicros());
    }
    if (request.hasSealed()) {
      report.setSealedMicros(environment.wallMicros());
    }
  }

  void told(ShardAssignment shard) {
    lastOwnerOf(shard).ifPresent(owner -> accountOf(owner).toldMicros = environment.wallMicros());
  }

  /** Takes the report of the whole recovery in which the shard has opened. */
  void opened(PendingOpen open, long tailBytes, Supplier<HeirReport> whole) {
    Optional<Long> owner = lastOwnerOf(open.planned());
    if (owner.isEmpty()) {
      return;
    }
    Account account = accountOf(owner.get());
    HeirReport.Builder report = account.report;
    report
        .setShards(report.getShards() + 1)
        .setEarlyShards(report.getEarlyShards() + (open.isEarly() ? 1 : 0))
        .setFiles(report.getFiles() + open.planned().files().size())
        .setTailBytes(report.getTailBytes() + tailBytes)
        .setLastShard(open.stages().end());
    account.shards.add(open.planned().shard());
    account.whole = whole;
    account.openedMicros = environment.wallMicros();
    long sinceTail = TimeUnit.MICROSECONDS.convert(open.stages().sinceTail());
    account.tailsReadMicros = Math.max(account.tailsReadMicros, account.openedMicros - sinceTail);
  }

  /** Of those owners that left this server a shard. */
  Sum sumOf(Collection<Long> owners) {
    List<Account> chosen =
        accounts.entrySet().stream()
            .filter(it -> owners.contains(it.getKey()) && it.getValue().report.getShards() > 0)
            .map(it -> it.getValue())
            .sorted(Comparator.comparingLong(it -> it.openedMicros))
            .toList();
    var times = InspectReply.newBuilder();
    HeirReport.Builder sum = times.getInheritedBuilder();
    for (Account account : chosen) {
      HeirReport.Builder part = account.report;
      sum.setDraftedMicros(Math.max(sum.getDraftedMicros(), part.getDraftedMicros()))
          .setSealedMicros(Math.max(sum.getSealedMicros(), part.getSealedMicros()))
          .setShards(sum.getShards() + part.getShards())
          .setEarlyShards(sum.getEarlyShards() + part.getEarlyShards())
          .setFiles(sum.getFiles() + part.getFiles())
          .setTailBytes(sum.getTailBytes() + part.getTailBytes())
          .setLastShard(part.getLastShard());
      times
          .setToldToOpenMicros(Math.max(times.getToldToOpenMicros(), account.toldMicros))
          .setTailsReadMicros(Math.max(times.getTailsReadMicros(), account.tailsReadMicros))
          .setOpenedMicros(account.openedMicros);
    }
    return new Sum(
        times.build(),
        chosen.stream().flatMap(it -> it.shards.stream()).collect(Collectors.toSet()),
        chosen.isEmpty() ? HeirReport::getDefaultInstance : chosen.getLast().whole);
  }

  private Account accountOf(long owner) {
    Account known = accounts.remove(owner);
    while (!accounts.isEmpty()
        && environment.since(accounts.firstEntry().getValue().usedNanos).compareTo(KEPT_FOR) > 0) {
      accounts.pollFirstEntry();
    }
    Account account = known == null ? new Account() : known;
    account.usedNanos = environment.nanos();
    accounts.put(owner, account);
    return account;
  }
}
