package io.refloat.shard.dedup;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.Outcome;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One shard's memory of outcomes, by the rules at {@code WriteRequest} in {@code data.proto}. Not
 * thread-safe.
 *
 * <p>It holds only true facts about changes, whichever rows they were for. So both children of a
 * split keep all of it, and a merge takes the union.
 */
public final class DedupTable {
  /** An outcome this old is not worth keeping for a client that has gone quiet. */
  private static final Duration KEPT_FOR = Duration.ofMinutes(30);

  private final long capacityBytes;
  private final Map<Long, ClientOutcomes> clients = new HashMap<>();
  private long horizon = -1;
  private long newestStamp = -1;
  private long heapBytes;

  public DedupTable(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** The answer to a change that is not new: its outcome, or {@code Forgotten}. Otherwise null. */
  public @Nullable Outcome recall(ChangeId id) {
    long finishedBelow = id.finishedBelow();
    ClientOutcomes client = clients.get(id.client());
    if (client != null) {
      finishBelow(client, finishedBelow);
      Outcome.Decided outcome = client.find(id.number());
      if (outcome != null) {
        return outcome;
      }
      finishedBelow = client.finishedBelow();
    }
    boolean forgotten = id.number() < finishedBelow || id.stamp() <= horizon;
    return forgotten ? new Outcome.Forgotten(Math.max(horizon, 0)) : null;
  }

  public void remember(ChangeId id, Outcome.Decided outcome) {
    ClientOutcomes client = client(id.client());
    finishBelow(client, id.finishedBelow());
    heapBytes -= client.heapBytes();
    client.add(id.number(), id.stamp(), outcome);
    newestStamp = Math.max(newestStamp, id.stamp());
    client.noteHeardAt(newestStamp);
    heapBytes += client.heapBytes();
    keepWithinCapacity();
  }

  /**
   * Takes in how far the change's client had come, and says whether it is known to have finished
   * with this change. If so, there is no need to {@link #remember} it.
   */
  public boolean noteIfFinished(ChangeId id) {
    ClientOutcomes client = client(id.client());
    if (id.finishedBelow() > client.finishedBelow()) {
      finishBelow(client, id.finishedBelow());
    }
    client.noteStamp(id.stamp());
    keepWithinCapacity();
    return id.number() < client.finishedBelow();
  }

  /**
   * Forgets old outcomes. Both our clock and the stamps must say so, since either may be wrong. A
   * client whose clock is behind gets as long as the others.
   */
  public void forgetOld(long nowMillis) {
    long newest = clients.values().stream().mapToLong(ClientOutcomes::highestStamp).max().orElse(0);
    long cutoff = Math.min(nowMillis, newest) - KEPT_FOR.toMillis();
    forgetThrough(client -> cutoff - client.lagMillis(nowMillis));
  }

  /** A change that is not remembered is new only if its stamp is above this. */
  public long horizon() {
    return horizon;
  }

  public long heapBytes() {
    return heapBytes;
  }

  public byte[] encode() {
    var out = new ByteWriter(64);
    out.writeSigned(horizon);
    clients.forEach(
        (id, client) -> {
          out.writeLong(id);
          client.writeTo(out);
        });
    return out.toArray();
  }

  /** Adds all that another memory knew when it was {@linkplain #encode encoded}. */
  public void absorb(byte[] encoded) {
    var in = new ByteReader(encoded);
    horizon = Math.max(horizon, in.readSigned());
    while (in.remaining() > 0) {
      ClientOutcomes client = client(in.readLong());
      heapBytes -= client.heapBytes();
      client.absorb(in);
      newestStamp = Math.max(newestStamp, client.highestStamp());
      heapBytes += client.heapBytes();
      keepWithinCapacity(); // the other may have had far more room
    }
  }

  private ClientOutcomes client(long id) {
    ClientOutcomes client = clients.get(id);
    if (client == null) {
      client = new ClientOutcomes();
      clients.put(id, client);
      heapBytes += client.heapBytes();
    }
    return client;
  }

  private void finishBelow(ClientOutcomes client, long number) {
    heapBytes -= client.heapBytes();
    client.finishBelow(number);
    heapBytes += client.heapBytes();
  }

  /** A quarter goes, so that it is rare. */
  private void keepWithinCapacity() {
    if (heapBytes > capacityBytes) {
      shrinkTo(capacityBytes - capacityBytes / 4);
    }
  }

  /** Lowest stamps go first, which raises the horizon least. */
  public void shrinkTo(long bytes) {
    NavigableMap<Long, Long> bytesByStamp = new TreeMap<>();
    for (ClientOutcomes client : clients.values()) {
      bytesByStamp.merge(client.highestStamp(), (long) ClientOutcomes.OVERHEAD_BYTES, Long::sum);
      for (OutcomePack pack : client.packs()) {
        bytesByStamp.merge(pack.highestStamp(), pack.heapBytes(), Long::sum);
      }
    }
    long cutoff = -1;
    for (long left = heapBytes; left > bytes; ) {
      Map.Entry<Long, Long> oldest = bytesByStamp.pollFirstEntry();
      cutoff = oldest.getKey();
      left -= oldest.getValue();
    }
    long last = cutoff;
    forgetThrough(_ -> last);
  }

  private void forgetThrough(ToLongFunction<ClientOutcomes> stampFor) {
    heapBytes = 0;
    for (Iterator<ClientOutcomes> all = clients.values().iterator(); all.hasNext(); ) {
      ClientOutcomes client = all.next();
      long stamp = stampFor.applyAsLong(client);
      if (client.highestStamp() <= stamp) {
        // Its finished_below goes too, so the horizon must now stop late copies of finished
        // changes.
        horizon = Math.max(horizon, client.highestStamp());
        all.remove();
      } else {
        horizon = Math.max(horizon, client.forgetThrough(stamp));
        heapBytes += client.heapBytes();
      }
    }
  }
}
