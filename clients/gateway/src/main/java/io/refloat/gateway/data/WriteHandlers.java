package io.refloat.gateway.data;

import static io.refloat.gateway.calls.CallStatuses.invalid;

import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.CheckAndMutateRowResponse;
import com.google.bigtable.v2.Idempotency;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowResponse;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadModifyWriteRowResponse;
import com.google.protobuf.ByteString;
import io.refloat.client.RefloatClient;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.environment.Environment;
import io.refloat.environment.Feature;
import io.refloat.environment.VersionGate;
import io.refloat.gateway.calls.CallMemory.Reservation;
import io.refloat.gateway.calls.GatewayCall;
import io.refloat.gateway.calls.ResourceNames;
import io.refloat.gateway.data.RowTransactions.Decision;
import io.refloat.gateway.filter.CompiledFilter;
import io.refloat.protocol.Limits;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** MutateRow, MutateRows, CheckAndMutateRow and ReadModifyWriteRow. */
public final class WriteHandlers {
  /** Only a write with some deadline has its time on the way to a server measured. */
  private static final Duration NO_DEADLINE = Duration.ofDays(1);

  private final RefloatClient client;
  private final ResourceNames names;

  private final VersionGate version;
  private final Environment environment;
  private final RowTransactions transactions;

  public WriteHandlers(
      RefloatClient client, ResourceNames names, VersionGate version, Environment environment) {
    this.version = version;

    this.client = client;
    this.names = names;
    this.environment = environment;
    this.transactions = new RowTransactions(environment);
  }

  public MutateRowResponse mutateRow(MutateRowRequest request, GatewayCall call) {
    Table table = table(request.getTableName(), request.getAppProfileId(), call);
    RowChange change =
        RowMutations.atLeastOne(
                request.getRowKey(),
                request.getMutationsList(),
                tokenOf(request.getIdempotency()),
                call)
            .toChange();
    call.checkAlive();
    call.beginChange();
    table.write(change);
    return MutateRowResponse.getDefaultInstance();
  }

  public void mutateRows(
      MutateRowsRequest request, GatewayCall call, Consumer<MutateRowsResponse> out) {
    Table table = table(request.getTableName(), request.getAppProfileId(), call);
    if (request.getEntriesCount() == 0 || request.getEntriesCount() > Limits.MAX_BATCH_ITEMS) {
      throw invalid("a batch has from 1 to " + Limits.MAX_BATCH_ITEMS + " entries");
    }
    try (Reservation held = call.reserve()) {
      held.add(request.getEntriesCount() * BulkWrite.HEAP_PER_ENTRY);
      var bulk = new BulkWrite(request.getEntriesList(), this::tokenOf, call);
      call.beginChange();
      bulk.apply(table);
      bulk.sendOutcomes(out);
    }
  }

  public CheckAndMutateRowResponse checkAndMutateRow(
      CheckAndMutateRowRequest request, GatewayCall call) {
    Table table = table(request.getTableName(), request.getAppProfileId(), call);
    ByteString key = request.getRowKey();
    var ifTrue = new RowMutations(key, request.getTrueMutationsList(), call);
    var ifFalse = new RowMutations(key, request.getFalseMutationsList(), call);
    if (ifTrue.isEmpty() && ifFalse.isEmpty()) {
      throw invalid("there must be true_mutations or false_mutations");
    }
    // So that a mutation which is at fault is refused whichever way the predicate goes.
    List.of(ifTrue, ifFalse).forEach(RowMutations::toChange);
    try (var meter = new CallFilterMeter(call)) {
      var predicate = new CompiledFilter(request.getPredicateFilter(), meter);

      return transactions.run(
          table,
          key,
          predicate.pushdownForMatching(),
          predicate.families(),
          call,
          row -> choose(matches(predicate, row, call), ifTrue, ifFalse));
    }
  }

  public ReadModifyWriteRowResponse readModifyWriteRow(
      ReadModifyWriteRowRequest request, GatewayCall call) {
    Table table = table(request.getTableName(), request.getAppProfileId(), call);
    ByteString key = request.getRowKey();
    var rules = new ReadModifyWrite(key, request.getRulesList());
    Optional<com.google.bigtable.v2.Row> inOneStep = Optional.empty();
    if (!rules.appends() || version.allows(Feature.APPENDS)) {
      call.beginChange();
      inOneStep = rules.applyOnServer(table);
    }
    com.google.bigtable.v2.Row changed =
        inOneStep.orElseGet(
            () ->
                transactions.run(
                    table,
                    key,
                    rules.cellsRead(),
                    Set.of(),
                    call,
                    row -> rules.decide(row.cells())));
    return ReadModifyWriteRowResponse.newBuilder().setRow(changed).build();
  }

  private Optional<IdempotencyToken> tokenOf(Idempotency given) {
    return IdempotencyToken.of(given, environment);
  }

  private static boolean matches(CompiledFilter predicate, Row row, GatewayCall call) {
    try (var meter = new CallFilterMeter(call)) {
      return !predicate.apply(row, meter).isEmpty();
    }
  }

  private static Decision<CheckAndMutateRowResponse> choose(
      boolean matched, RowMutations ifTrue, RowMutations ifFalse) {
    return new Decision<>(
        Optional.of(matched ? ifTrue : ifFalse)
            .filter(branch -> !branch.isEmpty())
            .map(RowMutations::toChange),
        _ -> CheckAndMutateRowResponse.newBuilder().setPredicateMatched(matched).build());
  }

  /** A caller who has left tries again, and this attempt must not then land after that one. */
  private Table table(String resource, String appProfile, GatewayCall call) {
    return call.pinAcrossAttempts(
            client.onBehalfOf(call.caller()).table(names.table(resource, appProfile)))
        .awaited()
        .abandoningWritesWhen(
            call.end(), () -> call.timeLeft().or(() -> Optional.of(NO_DEADLINE)), call);
  }
}
