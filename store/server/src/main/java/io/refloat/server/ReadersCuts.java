package io.refloat.server;

import com.google.protobuf.ByteString;
import io.refloat.environment.Deadline;
import io.refloat.protocol.Routes;
import io.refloat.protocol.TrackedReply;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.shard.Shard;
import io.refloat.shard.budget.MemoryMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Finds the keys that cut a shard for those who read it in parallel. Any reader may ask, at any
 * rate. So a server cuts one shard at a time, and only until the coordinator stops waiting. Any
 * keys will do, so one who cannot be served gets none. Thread-safe.
 */
final class ReadersCuts {
  /** Far fewer than a method may have blocked, so that the choice of a split key always gets in. */
  private static final int MOST_WAITING = 256;

  private final Semaphore places = new Semaphore(MOST_WAITING);
  private final Semaphore turn = new Semaphore(1, true);
  private final Routes server;

  ReadersCuts(Routes server) {
    this.server = server;
  }

  /** Blocks, until about the deadline at most. */
  List<ByteString> of(Shard shard, long shardId, int parts, Deadline deadline) {
    if (!places.tryAcquire()) {
      return List.of();
    }
    turn.acquireUninterruptibly();
    try {
      return visibleRows(shard.cuts(parts, deadline), shardId, deadline);
    } catch (MemoryMeter.LateException _) {
      return List.of();
    } finally {
      turn.release();
      places.release();
    }
  }

  /** Files also have the keys of deleted and expired rows, which no reader may learn. */
  private List<ByteString> visibleRows(List<byte[]> cuts, long shardId, Deadline deadline) {
    var rows = new ArrayList<ByteString>();
    for (int i = 0; i < cuts.size() && !deadline.hasPassed(); i++) {
      var scan = ScanRequest.newBuilder().setShardId(shardId).setMaxRows(1);
      scan.setTimeoutMillis((int) Math.max(deadline.remaining().toMillis(), 1));
      scan.getSelectionBuilder().setMaxColumns(1).setOmitValues(true);
      scan.getRangeBuilder()
          .setStart(ByteString.copyFrom(cuts.get(i)))
          .setEnd(i + 1 < cuts.size() ? ByteString.copyFrom(cuts.get(i + 1)) : ByteString.EMPTY);
      firstRowOf(scan.build()).ifPresent(rows::add);
    }
    return rows;
  }

  /** It goes through the clients' door, so it is admitted, and refused, as their scans are. */
  private Optional<ByteString> firstRowOf(ScanRequest scan) {
    CompletableFuture<ScanReply> reply = server.answer(DataGrpc.getScanMethod(), scan);
    try {
      return reply.join().getRowsList().stream().findFirst().map(row -> row.getKey());
    } finally {
      TrackedReply.sentOf(reply).complete(true);
    }
  }
}
