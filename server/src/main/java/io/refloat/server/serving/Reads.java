package io.refloat.server.serving;

import com.google.protobuf.Message;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.ReadReply;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.server.hosting.HostedShards;
import io.refloat.server.log.ReadLease;
import io.refloat.shard.ReadSize;
import io.refloat.shard.cells.SmallRead;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.Scan;
import io.refloat.shard.model.Selection;
import io.refloat.storage.StorageException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Gets and scans. The lease is confirmed after the data has been read, never before: the server may
 * be paused between any two steps.
 */
public final class Reads {
  /** A reply takes no further row once it holds this much, and a larger row is cut. */
  static final int REPLY_BYTES = 1 << 20;

  /** A row is cut only between columns, so one column with many versions could outgrow a reply. */
  private static final int MAX_RESULT_BYTES = GrpcNetwork.MAX_MESSAGE_BYTES - 4 * REPLY_BYTES;

  private final HostedShards shards;
  private final ReadLease lease;

  public Reads(HostedShards shards, ReadLease lease) {
    this.shards = shards;
    this.lease = lease;
  }

  /** A reply that may go to the client only if the lease is confirmed from now on. */
  final class Unconfirmed<R extends Message> {
    private final R reply;
    private final boolean needsLease;

    private Unconfirmed(R reply, boolean needsLease) {
      this.reply = reply;
      this.needsLease = needsLease;
    }

    int bytes() {
      return reply.getSerializedSize();
    }

    /** May wait for an append. */
    R confirmOr(Function<Refusal, R> refuse) {
      return !needsLease || lease.confirm() ? reply : refuse.apply(Refusals.NOT_HERE);
    }
  }

  Unconfirmed<ReadReply> replyOf(List<Got> answers) {
    boolean needsLease = answers.stream().anyMatch(got -> isFinal(got.getRefusal()));
    return new Unconfirmed<>(ReadReply.newBuilder().addAllResults(answers).build(), needsLease);
  }

  Unconfirmed<ScanReply> scan(ScanRequest request) {
    return replyOf(page(request, ReadSize.ANY));
  }

  Optional<Unconfirmed<ScanReply>> scanIfSmall(ScanRequest request) {
    return ifSmall(() -> replyOf(page(request, ReadSize.SMALL)));
  }

  Got get(Get get) {
    return get(get, ReadSize.ANY);
  }

  Optional<Got> getIfSmall(Get get) {
    return ifSmall(() -> get(get, ReadSize.SMALL));
  }

  boolean mayWaitForStorage(Get get) {
    return Route.ifReadsStorage(shards, get.getShardId()).isPresent();
  }

  private static <T> Optional<T> ifSmall(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (SmallRead.TooLargeException _) {
      return Optional.empty();
    }
  }

  private Unconfirmed<ScanReply> replyOf(ScanReply page) {
    return new Unconfirmed<>(page, isFinal(page.getRefusal()));
  }

  /** Whether a client will believe it. Even "no such family" is stale from a replaced server. */
  private static boolean isFinal(Refusal refusal) {
    return refusal.getReason() == Refusal.Reason.REASON_UNSPECIFIED
        || refusal.getReason() == Refusal.Reason.INVALID;
  }

  static ReadReply refuse(ReadRequest request, Refusal refusal) {
    return ReadReply.newBuilder()
        .addAllResults(Collections.nCopies(request.getGetsCount(), refused(refusal)))
        .build();
  }

  static ScanReply refuse(Refusal refusal) {
    return ScanReply.newBuilder().setRefusal(refusal).build();
  }

  private Got get(Get get, ReadSize size) {
    try {
      byte[] key = RequestWire.row(get.getRow());
      Selection selection = RequestWire.selection(get.getSelection());
      return switch (Route.find(shards, get.getShardId(), key)) {
        case Route.Elsewhere(Refusal refusal) -> refused(refusal);
        case Route.Here here -> {
          var row = ReplyWire.row(here.shard().get(key, selection, REPLY_BYTES, size));
          checkFits(row.getSerializedSize());
          yield Got.newBuilder().setRow(row).build();
        }
      };
    } catch (RuntimeException e) {
      return refused(refusalFor(e));
    }
  }

  private ScanReply page(ScanRequest request, ReadSize size) {
    try {
      Scan scan = RequestWire.scan(request, REPLY_BYTES);
      return switch (Route.find(shards, request.getShardId(), scan.range().start())) {
        case Route.Elsewhere(Refusal refusal) -> refuse(refusal);
        case Route.Here here -> {
          ScanReply page = ReplyWire.page(here.shard().scan(scan, size));
          checkFits(page.getSerializedSize());
          yield page;
        }
      };
    } catch (RuntimeException e) {
      return refuse(refusalFor(e));
    }
  }

  private static void checkFits(int bytes) {
    if (bytes > MAX_RESULT_BYTES) {
      throw new InvalidRequestException(
          "the versions of one column are too large for a reply: ask for fewer");
    }
  }

  /**
   * Anything else is a bug, which fails the call. A read changes nothing, so no more is at risk.
   */
  private static Refusal refusalFor(RuntimeException failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case InvalidRequestException _ -> Refusals.invalid(message);
      case StorageException _, CorruptDataException _ -> Refusals.failed(message);
      case CancellationException _ -> Refusals.NOT_HERE;
      default -> throw failure;
    };
  }

  static Got refused(Refusal refusal) {
    return Got.newBuilder().setRefusal(refusal).build();
  }
}
