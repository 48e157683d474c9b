package io.refloat.server.serving;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.protobuf.ByteString;
import io.refloat.protocol.Pace;
import io.refloat.protocol.data.Mutation;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.WriteReply;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.server.hosting.Host;
import io.refloat.server.hosting.HostedShards;
import io.refloat.server.log.Beat;
import io.refloat.server.log.ReadLease;
import io.refloat.server.log.WriteAheadLog;
import io.refloat.server.upkeep.Upkeep;
import io.refloat.shard.Shard;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.Outcome;
import io.refloat.storage.StorageException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The write path. A request's thread gives each change to its shard, which queues an edit for the
 * log; commits them together; and waits until the log has made each durable and applied it.
 */
public final class Writes {
  /** So few rows are read one after another. */
  private static final int FEW_ROWS = 4;

  /** Few enough that the smallest cache still has a slice's rows when they are read. */
  private static final int SLICE = 32;

  private static final Attempt LATE = new Refused(Refusals.OUT_OF_TIME);

  private final HostedShards shards;
  private final Host host;
  private final Upkeep upkeep;
  private final ReadLease lease;
  private final long largestValue;

  public Writes(HostedShards shards, Host host, Upkeep upkeep, ReadLease lease, long largestValue) {
    this.shards = shards;
    this.host = host;
    this.upkeep = upkeep;
    this.lease = lease;
    this.largestValue = largestValue;
  }

  WriteReply write(WriteRequest request, TimeLimit limit, SideBySide prefetcher) {
    var attempts = new ArrayList<Attempt>(Collections.nCopies(request.getChangesCount(), LATE));
    List<Integer> slow = beginThoseThatNeedNoStorage(request, limit, attempts);
    if (!slow.isEmpty()) {
      beginInSlices(request, slow, limit.renewed(), prefetcher, attempts);
    }
    commit(request);
    // A replaced server may not have heard of a new family, so its verdict needs the lease.
    boolean replaced = attempts.stream().anyMatch(Writes::isInvalid) && !lease.confirm();
    var reply = WriteReply.newBuilder();
    for (Attempt attempt : attempts) {
      reply.addOutcomes(
          switch (attempt) {
            case Begun begun when replaced && isInvalid(begun) ->
                ReplyWire.refused(Refusals.NOT_HERE);
            case Begun(CompletableFuture<Outcome> outcome) -> ReplyWire.outcome(outcome.join());
            case Refused(Refusal refusal) -> ReplyWire.refused(refusal);
          });
    }
    return reply.setNextAppendMicros(nextAppendMicros()).build();
  }

  /**
   * Returns the indexes of the others: those that may wait for their row, and later changes to the
   * same rows. Left in their places, a few of them could use up the time of the whole batch.
   */
  private List<Integer> beginThoseThatNeedNoStorage(
      WriteRequest request, TimeLimit limit, List<Attempt> attempts) {
    var slow = new ArrayList<Integer>();
    var slowRows = new HashSet<ByteString>();
    for (int i = 0; i < request.getChangesCount(); i++) {
      ByteString row = request.getChanges(i).getRow();
      if (!limit.allows(i)) {
        break;
      } else if (shardToRead(request, i).isPresent()
          || (!slow.isEmpty() && slowRows.contains(row))) {
        slow.add(i);
        slowRows.add(row);
      } else {
        attempts.set(i, begin(request, i));
      }
    }
    return slow;
  }

  /** However long a slice's rows took to come, it has time to use them. */
  private void beginInSlices(
      WriteRequest request,
      List<Integer> indexes,
      TimeLimit limit,
      SideBySide prefetcher,
      List<Attempt> attempts) {
    for (int from = 0; from < indexes.size() && limit.allows(from); from += SLICE) {
      List<Integer> slice = indexes.subList(from, Math.min(from + SLICE, indexes.size()));
      List<Runnable> fetches = fetchesFor(request, slice);
      if (fetches.size() > FEW_ROWS) {
        prefetcher.run(fetches, limit);
      }
      TimeLimit ofSlice = limit.renewed();
      for (int i = 0; i < slice.size() && ofSlice.allows(i); i++) {
        attempts.set(slice.get(i), begin(request, slice.get(i)));
      }
    }
  }

  private List<Runnable> fetchesFor(WriteRequest request, List<Integer> indexes) {
    var byRow = new LinkedHashMap<ByteString, Runnable>();
    for (int index : indexes) {
      ByteString row = request.getChanges(index).getRow();
      shardToRead(request, index)
          .ifPresent(shard -> byRow.put(row, () -> shard.prefetchRow(row.toByteArray())));
    }
    return List.copyOf(byRow.values());
  }

  /** Present if the change reads its row, for a condition or an increment, perhaps from storage. */
  private Optional<Shard> shardToRead(WriteRequest request, int index) {
    var change = request.getChanges(index);
    boolean reads = change.hasCondition();
    for (int i = 0; i < change.getMutationsCount(); i++) {
      reads |= change.getMutations(i).hasIncrement();
    }
    return reads ? Route.ifReadsStorage(shards, change.getShardId()) : Optional.empty();
  }

  private void commit(WriteRequest request) {
    WriteAheadLog log = host.log();
    log.beat().heard(request.getClientId(), Integer.toUnsignedLong(request.getOutstanding()));
    if (Pace.isWorthwhile(request.getChangesCount(), request.getSerializedSize())) {
      log.commit();
    } else {
      log.commitOnTheBeat();
    }
  }

  private int nextAppendMicros() {
    Beat beat = host.log().beat();
    return beat.isKept() ? (int) Math.max(MICROSECONDS.convert(beat.untilNext()), 1) : 0;
  }

  private static boolean isInvalid(Attempt attempt) {
    return attempt instanceof Begun begun
        && begun.outcome().getNow(null) instanceof Outcome.Invalid;
  }

  private Attempt begin(WriteRequest request, int index) {
    if (host.lifetime().isOver()) {
      return new Refused(Refusals.NOT_HERE);
    }
    try {
      Change change = RequestWire.change(request, index);
      requireRoomForValues(request.getChanges(index).getMutationsList());
      return switch (Route.find(shards, request.getChanges(index).getShardId(), change.row())) {
        case Route.Elsewhere(Refusal refusal) -> new Refused(refusal);
        case Route.Here here -> {
          Refusal noRoom = SpaceCheck.refusalOf(request.getChanges(index), upkeep.space());
          if (noRoom != null) {
            yield new Refused(noRoom);
          }
          String overload = upkeep.overload(here.hosted());
          yield overload == null
              ? new Begun(here.shard().write(change))
              : new Refused(Refusals.overloaded(overload));
        }
      };
    } catch (InvalidRequestException e) {
      return new Refused(Refusals.invalid(String.valueOf(e.getMessage())));
    } catch (StorageException | CorruptDataException e) {
      return new Refused(Refusals.failed(String.valueOf(e.getMessage())));
    } catch (RuntimeException | Error e) {
      host.lifetime().endByBug(e); // the change may be half made
      return new Refused(Refusals.UNCERTAIN);
    }
  }

  private void requireRoomForValues(List<Mutation> mutations) {
    for (Mutation mutation : mutations) {
      if (mutation.getPut().getValue().size() > largestValue) {
        throw new InvalidRequestException(
            "this server's heap allows values of at most %d bytes; a heap of 1 GiB allows any"
                .formatted(largestValue));
      }
    }
  }

  private sealed interface Attempt {}

  private record Begun(CompletableFuture<Outcome> outcome) implements Attempt {}

  private record Refused(Refusal refusal) implements Attempt {}
}
