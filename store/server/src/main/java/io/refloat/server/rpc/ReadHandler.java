package io.refloat.server.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.refloat.environment.Environment;
import io.refloat.environment.VersionGate;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Progress;
import io.refloat.protocol.data.ReadReply;
import io.refloat.protocol.data.ReadRequest;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.data.SelectionOrBuilder;
import io.refloat.protocol.security.Rights;
import io.refloat.server.hosting.HostedShards;
import io.refloat.server.tenants.AccessChecks;
import io.refloat.server.wal.FenceCheck;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.model.Access;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Schema;
import io.refloat.shard.model.Selection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets and scans. No answer leaves until storage has confirmed, after its request arrived, that
 * this server was not fenced. See journal/decisions/confirming-reads.md.
 */
public final class ReadHandler {
  private static final Logger log = LoggerFactory.getLogger(ReadHandler.class);

  /** A reply takes no further row once it holds this much, and a larger row is cut. */
  static final int REPLY_BYTES = 1 << 20;

  /** Not every caller lets a column be cut, and one with many versions could outgrow a reply. */
  private static final int MAX_RESULT_BYTES = GrpcNetwork.MAX_MESSAGE_BYTES - 4 * REPLY_BYTES;

  private static final Refusal DISABLED = RequestRefusals.barred(Access.DISABLED);

  private final HostedShards shards;
  private final FenceCheck fenceCheck;
  private final AccessChecks access;
  private final VersionGate version;
  private final PositionSeal positions;

  public ReadHandler(
      HostedShards shards,
      FenceCheck fenceCheck,
      AccessChecks access,
      VersionGate version,
      Environment environment) {
    this.access = access;
    this.version = version;
    positions = new PositionSeal(environment);

    this.shards = shards;
    this.fenceCheck = fenceCheck;
  }

  RowOperations<Got, ReadReply> of(ReadRequest request, boolean isPatient) {
    return new Gets(
        request.getGetsList(),
        new FamilyNews(request.getLearnsFamilies()),
        access.of(request.getOrigin()),
        isPatient);
  }

  RowOperations<ScanReply, ScanReply> of(ScanRequest request, boolean isPatient) {
    if (!request.hasOrigin() && access.needsOrigin()) {
      return new ScanPage(request, null, isPatient);
    }
    return new ScanPage(
        request, request.hasOrigin() ? access.of(request.getOrigin()) : access.ofPeer(), isPatient);
  }

  /** An answer that leaves out expired cells, and may be given once their horizon is durable. */
  private record AfterHorizon<A>(A answer, CompletableFuture<Boolean> durable)
      implements Supplier<A> {
    @Override
    public A get() {
      return answer;
    }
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

  private Got get(Get get, Rights rights, FamilyNews news, ReadScope scope) {
    try {
      RequestWire.requireKnown(get);
      byte[] key = RequestWire.row(get.getRow());
      FeatureCheck.require(get.getSelection(), version);
      Selection selection = RequestWire.selection(get.getSelection());
      return switch (OwnershipCheck.find(shards, get.getShardId(), key, rights, Level.READ)) {
        case OwnershipCheck.Elsewhere(Refusal refusal) -> refused(refusal);
        case OwnershipCheck.Here here when here.isDisabled() -> refused(DISABLED);
        case OwnershipCheck.Here here -> {
          Refusal changed =
              news.refusalOf(
                  here.hosted().schema(),
                  get.hasFamilySet(),
                  get.getFamilySet(),
                  get.hasDroppedFamilies());
          if (changed != null) {
            yield refused(changed);
          }
          var families = FamilyCheck.of(here.hosted(), get.hasFamilySet(), get.getFamilySet());
          var row =
              ReplyWire.row(here.shard().getCuttingColumns(key, selection, REPLY_BYTES, scope));
          checkFits(row.getSerializedSize());
          yield families.fails(selection, get.getDroppedFamilies())
              ? refused(RequestRefusals.FAMILY_DROPPED)
              : Got.newBuilder().setRow(row).setFamilySet(families.pinned().token()).build();
        }
      };
    } catch (RuntimeException e) {
      return refused(refusalFor(e, scope));
    }
  }

  private ScanReply page(ScanRequest request, @Nullable Rights rights, ReadScope scope) {
    if (rights == null) {
      return refuse(RequestRefusals.NO_ORIGIN);
    }
    try {
      FeatureCheck.require(request.getSelection(), version);
      ScanSpec scan = RequestWire.scan(positions.unseal(request), REPLY_BYTES);
      return switch (OwnershipCheck.find(shards, request, rights)) {
        case OwnershipCheck.Elsewhere(Refusal refusal) -> refuse(refusal);
        case OwnershipCheck.Here here when here.isDisabled() -> refuse(DISABLED);
        case OwnershipCheck.Here here -> {
          Schema schema = here.hosted().schema();
          Refusal changed =
              new FamilyNews(false)
                  .refusalOf(
                      schema,
                      request.hasFamilySet(),
                      request.getFamilySet(),
                      request.hasDroppedFamilies());
          if (changed != null) {
            yield refuse(changed);
          }
          var families =
              FamilyCheck.of(here.hosted(), request.hasFamilySet(), request.getFamilySet());
          ScanReply page =
              ReplyWire.page(here.shard().scan(scan, scope), request.getAcceptsPackedRows());
          checkFits(page.getSerializedSize());
          var reply = positions.seal(page).toBuilder().setFamilySet(families.pinned().token());
          if (request.hasFamilySet() && request.getFamilySet() == 0) {
            reply.setFamilies(FamilyNews.of(schema));
          }
          yield families.fails(scan.selection(), request.getDroppedFamilies())
              ? refuse(RequestRefusals.FAMILY_DROPPED)
              : reply.build();
        }
      };
    } catch (RuntimeException e) {
      return refuse(refusalFor(e, scope));
    }
  }

  private static void checkFits(int bytes) {
    if (bytes > MAX_RESULT_BYTES) {
      throw new InvalidRequestException(
          "the versions of one column are too large for a reply: ask for fewer");
    }
  }

  /** A read changes nothing, so even a bug puts no more than this one answer at risk. */
  private static Refusal refusalFor(RuntimeException failure, ReadScope scope) {
    if (failure instanceof ReadScope.WouldWaitException) {
      throw failure;
    }
    Refusal refusal = RequestRefusals.forFailure(failure, scope);
    scope.dropResult();
    if (refusal == null) {
      log.error("A read failed", failure);
    }
    return refusal != null ? refusal : RequestRefusals.failed("an internal error: " + failure);
  }

  private static Got refused(Refusal refusal) {
    return Got.newBuilder().setRefusal(refusal).build();
  }

  private static int partsOf(SelectionOrBuilder selection) {
    return selection.getFamiliesCount() + selection.getColumnsCount() + selection.getTestsCount();
  }

  private abstract class ConfirmedReads<A, R> implements RowOperations<A, R> {
    private final AtomicLong examined = new AtomicLong();
    private final AtomicLong returned = new AtomicLong();
    private volatile @Nullable CompletableFuture<Boolean> confirmedAhead;
    private final boolean isPatient;

    ConfirmedReads(boolean isPatient) {
      this.isPatient = isPatient;
    }

    @Override
    public boolean isPatient() {
      return isPatient;
    }

    Supplier<A> begun(A answer, ReadScope scope) {
      examined.addAndGet(scope.cellsExamined());
      returned.addAndGet(scope.cellsReturned());
      CompletableFuture<Boolean> horizon = scope.horizon();
      return horizon == null ? () -> answer : new AfterHorizon<>(answer, horizon);
    }

    @Override
    public long cellsExamined() {
      return examined.get();
    }

    @Override
    public long cellsReturned() {
      return returned.get();
    }

    /** One round then serves the whole call, and overlaps its waits for storage. */
    @Override
    public void expectWaits() {
      confirmedAhead = fenceCheck.fresh();
    }

    /** The answers, which have been read already, once they are confirmed. */
    CompletableFuture<List<A>> confirm(List<Supplier<A>> read, Function<A, Refusal> refusalOf) {
      List<A> answers = new ArrayList<>(read.size());
      boolean needsConfirming = false;
      for (Supplier<A> answer : read) {
        answers.add(answer.get());
        needsConfirming |= isFinal(refusalOf.apply(answers.getLast()));
      }
      if (!needsConfirming) {
        return completedFuture(answers);
      }
      return mayAnswer(read)
          .thenApply(
              may ->
                  may
                      ? answers
                      : Collections.nCopies(answers.size(), refused(RequestRefusals.NOT_HERE)));
    }

    private CompletableFuture<Boolean> mayAnswer(List<Supplier<A>> read) {
      var awaited = new ArrayList<CompletableFuture<Boolean>>();
      for (Supplier<A> answer : read) {
        if (answer instanceof AfterHorizon<A> it && !it.durable().getNow(false)) {
          awaited.add(it.durable());
        }
      }
      CompletableFuture<Boolean> all =
          awaited.isEmpty() ? confirmation() : fenceCheck.freshByAppend(confirmedAhead == null);
      for (CompletableFuture<Boolean> horizon : awaited) {
        all = all.thenCompose(yes -> yes ? horizon : completedFuture(false));
      }
      return all;
    }

    private CompletableFuture<Boolean> confirmation() {
      CompletableFuture<Boolean> ahead = confirmedAhead;
      return ahead == null ? fenceCheck.fresh() : ahead;
    }
  }

  private final class Gets extends ConfirmedReads<Got, ReadReply> {
    private final List<Get> gets;
    private final FamilyNews news;

    private final Rights rights;
    private final RepeatedGets repeated;

    Gets(List<Get> gets, FamilyNews news, Rights rights, boolean isPatient) {
      super(isPatient);
      repeated = new RepeatedGets(gets.size());
      this.rights = rights;
      this.news = news;
      this.gets = gets;
    }

    @Override
    public int count() {
      return gets.size();
    }

    @Override
    public long parts() {
      long parts = 0;
      for (Get get : gets) {
        parts += partsOf(get.getSelection());
      }
      return parts;
    }

    @Override
    public Item item(int index) {
      Get get = gets.get(index);
      return new Item(get.getShardId(), get.getTimeoutMillis(), null);
    }

    @Override
    public ByteString rowOf(int index) {
      return gets.get(index).getRow();
    }

    @Override
    public Supplier<Got> begin(int index, ReadScope scope) {
      Get get = gets.get(index);
      Supplier<Got> answer = repeated.answerTo(get);
      if (answer == null) {
        Got got = get(get, rights, news, scope);
        answer = begun(got, scope);
        repeated.wasRead(get, got, answer);
      }
      return answer;
    }

    @Override
    public CompletableFuture<List<Got>> finish(List<Supplier<Got>> begun) {
      return confirm(begun, Got::getRefusal);
    }

    @Override
    public Got refused(Refusal refusal) {
      return ReadHandler.refused(refusal);
    }

    @Override
    public @Nullable Refusal refusalIn(Got answer) {
      return answer.hasRefusal() ? answer.getRefusal() : null;
    }

    @Override
    public int replyBytes(Got answer) {
      return answer.getRow().getSerializedSize();
    }

    @Override
    public ReadReply reply(List<Got> answers, Progress progress) {
      return ReadReply.newBuilder().addAllResults(answers).setProgress(progress).build();
    }
  }

  private final class ScanPage extends ConfirmedReads<ScanReply, ScanReply> {
    private final ScanRequest request;

    /** Null if it is not known for whom it is. */
    private final @Nullable Rights rights;

    ScanPage(ScanRequest request, @Nullable Rights rights, boolean isPatient) {
      super(isPatient);
      this.rights = rights;
      this.request = request;
    }

    @Override
    public int count() {
      return 1;
    }

    @Override
    public long parts() {
      return partsOf(request.getSelection())
          + request.getKeys().getRangesCount()
          + (long) request.getKeys().getMasksCount();
    }

    @Override
    public Item item(int index) {
      return new Item(request.getShardId(), request.getTimeoutMillis(), null);
    }

    @Override
    public boolean isSmall() {
      return request.getMaxRows() > 0 && request.getMaxRows() + parts() <= MOST_IN_A_SMALL_CALL;
    }

    @Override
    public boolean goesFirst() {
      return request.getFollowsShortPage();
    }

    @Override
    public Supplier<ScanReply> begin(int index, ReadScope scope) {
      return begun(page(request, rights, scope), scope);
    }

    @Override
    public CompletableFuture<List<ScanReply>> finish(List<Supplier<ScanReply>> begun) {
      return confirm(begun, ScanReply::getRefusal);
    }

    @Override
    public ScanReply refused(Refusal refusal) {
      return refuse(refusal);
    }

    @Override
    public @Nullable Refusal refusalIn(ScanReply answer) {
      return answer.hasRefusal() ? answer.getRefusal() : null;
    }

    @Override
    public int replyBytes(ScanReply answer) {
      return answer.getSerializedSize();
    }

    @Override
    public ScanReply reply(List<ScanReply> answers, Progress progress) {
      ScanReply page = answers.isEmpty() ? ScanReply.getDefaultInstance() : answers.getFirst();
      return page.toBuilder().setProgress(progress).build();
    }
  }
}
