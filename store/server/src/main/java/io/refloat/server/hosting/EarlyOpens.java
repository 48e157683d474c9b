package io.refloat.server.hosting;

import static java.util.Objects.requireNonNull;

import io.refloat.environment.Environment;
import io.refloat.protocol.control.Open;
import io.refloat.protocol.control.PrepareRequest;
import io.refloat.protocol.control.SortedFile;
import io.refloat.server.recovery.FencedWal;
import io.refloat.server.recovery.RecoveryWire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The {@linkplain PendingOpen early opens} that wait for their commands. One can begin once both
 * its draft and the sealed part of its owner's log are known, in either order. Never blocks. See
 * journal/decisions/opening-before-the-command.md.
 */
final class EarlyOpens {
  private final Environment environment;
  private final Duration keptFor;

  // Guarded by this. The first two are by owner.
  private final Map<Long, PrepareRequest> drafts = new HashMap<>();
  private final Map<Long, FencedWal> sealedLogs = new HashMap<>();
  private final Map<HostedShardId, PendingOpen> waiting = new HashMap<>();

  EarlyOpens(Environment environment, Duration keptFor) {
    this.environment = environment;
    this.keptFor = keptFor;
  }

  /** Takes in a draft or a sealed log, and returns the shards that are now known in full. */
  synchronized List<ShardAssignment> learn(PrepareRequest request) {
    long owner = request.getOwner();
    if (request.getOpensCount() > 0) {
      keep(drafts, owner, request);
    }
    if (request.hasSealed()) {
      keep(sealedLogs, owner, RecoveryWire.decode(request.getSealed()));
    }
    FencedWal log = sealedLogs.get(owner);
    if (log == null || !drafts.containsKey(owner) || log.hasHoles()) {
      return List.of();
    }
    PrepareRequest draft = drafts.remove(owner);
    var logs = new HashMap<Long, FencedWal>(Map.of(owner, log));
    draft
        .getEarlierLogsList()
        .forEach(it -> logs.put(it.getIncarnation(), RecoveryWire.decode(it)));
    logs.values().removeIf(FencedWal::hasHoles);
    return draft.getOpensList().stream()
        .filter(it -> isPlain(it.getOpen(), logs.keySet()))
        .map(it -> ControlWire.decodeOpen(it, dead -> requireNonNull(logs.get(dead))))
        .toList();
  }

  private <T> void keep(Map<Long, T> byOwner, long owner, T value) {
    byOwner.put(owner, value);
    environment.after(keptFor, () -> forget(byOwner, owner, value));
  }

  private synchronized <T> void forget(Map<Long, T> byOwner, long owner, T value) {
    byOwner.remove(owner, value);
  }

  /** An older coordinator describes no log but the owner's, and a salvage writes. */
  private static boolean isPlain(Open open, Set<Long> logs) {
    return open.getBequestsCount() > 0
        && open.getBequestsList().stream().allMatch(it -> logs.contains(it.getDeadIncarnation()))
        && open.getFilesList().stream().noneMatch(SortedFile::getGivenUp);
  }

  /** Opens that wait for so long, each in place of any earlier one for its shard. */
  synchronized List<PendingOpen> begin(List<ShardAssignment> shards) {
    var opens = new ArrayList<PendingOpen>();
    for (ShardAssignment shard : shards) {
      opens.add(PendingOpen.early(shard, environment));
      PendingOpen earlier = waiting.put(shard.shard(), opens.getLast());
      if (earlier != null) {
        earlier.cancel();
      }
    }
    environment.after(keptFor, () -> expire(opens));
    return opens;
  }

  private synchronized void expire(List<PendingOpen> opens) {
    for (PendingOpen open : opens) {
      waiting.remove(open.planned().shard(), open);
      open.cancel();
    }
  }

  /** Whether an early open takes care of a shard that a command has just brought. */
  synchronized boolean tryGrant(HostedShard shard) {
    shard.assignment().bequests().forEach(it -> drafts.remove(it.log().incarnation()));
    PendingOpen open = waiting.remove(shard.id());
    return open != null && open.tryGrant(shard);
  }
}
