package io.refloat.gateway.admin;

import static io.refloat.gateway.calls.CallStatuses.failure;
import static io.refloat.gateway.calls.CallStatuses.invalid;
import static io.refloat.gateway.calls.CallStatuses.unimplemented;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.admin.v2.GetTableRequest;
import com.google.bigtable.admin.v2.ListTablesRequest;
import com.google.bigtable.admin.v2.ListTablesResponse;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.admin.v2.Table;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.grpc.Status;
import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.TableInfo;
import io.refloat.gateway.calls.GatewayCall;
import io.refloat.gateway.calls.ResourceNames;
import io.refloat.protocol.RemoteCaller;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.table.Granularity;
import io.refloat.protocol.table.TableSchema;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** The methods of BigtableTableAdmin. Each change is one operation, and is answered at its end. */
public final class TableAdminHandlers {
  /** Keeps a response with every family of every table far below the 4 MB that clients take. */
  private static final int MAX_TABLES_PER_PAGE = 100;

  /** The number of the granularity MICROS, which is newer than our generated classes. */
  private static final int MICROS = 2;

  /** The longest that a coordinator takes. */
  private static final Duration LONGEST_DEADLINE = Duration.ofDays(365);

  private final RefloatClient client;
  private final ResourceNames names;

  /** The size of the list of tables is known only once it is here, so one is fetched at a time. */
  private final Lock listing = new ReentrantLock(true);

  public TableAdminHandlers(RefloatClient client, ResourceNames names) {
    this.client = client;
    this.names = names;
  }

  public Table create(CreateTableRequest request, GatewayCall call) {
    String resource = request.getParent() + "/tables/" + request.getTableId();
    String table = names.table(resource);
    Granularity granularity = granularityOf(request.getTable());
    List<Family> families =
        request.getTable().getColumnFamiliesMap().entrySet().stream()
            .map(family -> GcRules.family(family.getKey(), family.getValue().getGcRule()))
            .sorted(Comparator.comparing(Family::name))
            .toList();
    // Every table has a shard that starts at the empty key, and SampleRowKeys ends with that key.
    List<ByteString> splits =
        request.getInitialSplitsList().stream()
            .map(CreateTableRequest.Split::getKey)
            .filter(key -> !key.isEmpty())
            .distinct()
            .toList();
    try {
      run(OperationRequest.createTable(table, families, splits, granularity), call);
    } catch (RefloatException e) {
      // Creations that arrive together are all accepted, and all but one rolled back.
      if (e.code() == RefloatException.Code.ROLLED_BACK
          && inTurn(
              call,
              () -> adminFor(call).tables().stream().anyMatch(it -> it.name().equals(table)))) {
        throw failure(Status.ALREADY_EXISTS, "table '" + table + "' already exists");
      }
      throw e;
    }
    return describe(resource, families, granularity);
  }

  private static Granularity granularityOf(Table wanted) {
    return switch (wanted.getGranularityValue()) {
      case Table.TimestampGranularity.TIMESTAMP_GRANULARITY_UNSPECIFIED_VALUE,
          Table.TimestampGranularity.MILLIS_VALUE ->
          Granularity.MILLIS;
      case MICROS -> Granularity.MICROS;
      default -> throw unimplemented("the granularity " + wanted.getGranularityValue());
    };
  }

  public Table get(GetTableRequest request, GatewayCall call) {
    boolean withSchema = showsSchema(request.getView(), true);
    TableInfo table = lookUp(names.table(request.getName()), call);
    return withSchema ? describe(request.getName(), table) : named(request.getName());
  }

  public ListTablesResponse list(ListTablesRequest request, GatewayCall call) {
    names.checkInstance(request.getParent(), "");
    boolean withSchema = showsSchema(request.getView(), false);
    if (request.getPageSize() < 0) {
      throw invalid("page_size cannot be negative");
    }
    int most = withSchema ? MAX_TABLES_PER_PAGE : 50 * MAX_TABLES_PER_PAGE;
    int size = request.getPageSize() == 0 ? most : Math.min(request.getPageSize(), most);
    List<TableInfo> rest =
        inTurn(
            call,
            () ->
                adminFor(call).tables().stream()
                    .filter(table -> table.name().compareTo(request.getPageToken()) > 0)
                    .sorted(Comparator.comparing(TableInfo::name))
                    .limit(size + 1)
                    .toList());
    var page = ListTablesResponse.newBuilder();
    for (TableInfo table : rest.subList(0, Math.min(size, rest.size()))) {
      String resource = request.getParent() + "/tables/" + table.name();
      page.addTables(withSchema ? describe(resource, table) : named(resource));
    }
    return page.setNextPageToken(rest.size() > size ? rest.get(size - 1).name() : "").build();
  }

  public Empty delete(DeleteTableRequest request, GatewayCall call) {
    runDeleting(OperationRequest.dropTable(names.table(request.getName())), call);
    return Empty.getDefaultInstance();
  }

  public Empty dropRowRange(DropRowRangeRequest request, GatewayCall call) {
    String table = names.table(request.getName());
    if (request.getDeleteAllDataFromTable()) {
      runDeleting(OperationRequest.truncateTable(table), call);
    } else if (request.hasDeleteAllDataFromTable()) {
      lookUp(table, call); // Bigtable defines false as doing nothing
    } else if (request.getRowKeyPrefix().isEmpty()) {
      throw invalid("give a row_key_prefix that is not empty, or delete_all_data_from_table");
    } else {
      runDeleting(OperationRequest.deletePrefix(table, request.getRowKeyPrefix()), call);
    }
    return Empty.getDefaultInstance();
  }

  public Table modifyFamilies(ModifyColumnFamiliesRequest request, GatewayCall call) {
    String table = names.table(request.getName());
    if (request.getModificationsCount() == 0) {
      throw invalid("there must be a modification");
    }
    TableSchema seen = inTurn(call, () -> adminFor(call).schema(table));
    TableInfo before = lookUp(table, call);
    var changes = new FamilyChanges(before.families());
    request.getModificationsList().forEach(changes::apply);
    changes
        .toOperation(table)
        .map(operation -> operation.keepingTo(seen))
        .ifPresent(operation -> runDeleting(operation, call));
    try {
      return describe(request.getName(), lookUp(table, call));
    } catch (RefloatException e) {
      // Other alterations may have come first, but failing to look must not fail one that is done.
      return describe(request.getName(), changes.families(), before.granularity());
    }
  }

  /** Returns the id of the operation, which has completed. */
  long run(OperationRequest operation, GatewayCall call) {
    return run(operation, call, RemoteCaller.PRESENT);
  }

  /** A caller that answers no ping may have had an error, and be writing again. */
  private void runDeleting(OperationRequest operation, GatewayCall call) {
    run(operation, call, call);
  }

  private long run(OperationRequest operation, GatewayCall call, RemoteCaller caller) {

    call.beginChange();
    OperationRequest timed =
        call.timeLeft()
            .map(
                left ->
                    Duration.ofMillis(Math.clamp(left.toMillis(), 1, LONGEST_DEADLINE.toMillis())))
            .map(operation::withDeadline)
            .orElse(operation)
            .withSubmitter(submitterOf(call));
    return adminFor(call).attend(timed, call.end(), caller).getId();
  }

  /**
   * For what the API only starts. Unless it completes in a moment, it is returned unfinished, and
   * goes on.
   */
  Operation start(OperationRequest operation, GatewayCall call) {
    call.beginChange();
    Duration wait = call.timeLeft().orElse(LONGEST_DEADLINE).abs().dividedBy(2);
    return adminFor(call)
        .start(
            operation.withDeadline(LONGEST_DEADLINE).withSubmitter(submitterOf(call)),
            call.end(),
            wait);
  }

  private static String submitterOf(GatewayCall call) {
    return call.caller().getName().isEmpty() ? "gateway" : call.caller().getName();
  }

  /** With the caller's rights, and not the gateway's. */
  Admin adminFor(GatewayCall call) {
    return client.onBehalfOf(call.caller()).admin();
  }

  private TableInfo lookUp(String table, GatewayCall call) {
    return inTurn(call, () -> adminFor(call).table(table));
  }

  <T> T inTurn(GatewayCall call, Supplier<T> fetch) {
    listing.lock();
    try {
      call.checkAlive();
      return fetch.get();
    } finally {
      listing.unlock();
    }
  }

  private static boolean showsSchema(Table.View view, boolean byDefault) {
    return switch (view) {
      case VIEW_UNSPECIFIED -> byDefault;
      case NAME_ONLY -> false;
      case SCHEMA_VIEW, FULL -> true;
      case REPLICATION_VIEW, ENCRYPTION_VIEW, UNRECOGNIZED -> throw unimplemented("the " + view);
    };
  }

  private static Table named(String resource) {
    return Table.newBuilder().setName(resource).build();
  }

  private static Table describe(String resource, TableInfo table) {
    return describe(resource, table.families(), table.granularity());
  }

  private static Table describe(String resource, List<Family> families, Granularity granularity) {
    var table = named(resource).toBuilder();
    table.setGranularityValue(
        granularity != Granularity.MICROS ? Table.TimestampGranularity.MILLIS_VALUE : MICROS);
    for (Family family : families) {
      table.putColumnFamilies(
          family.name(), ColumnFamily.newBuilder().setGcRule(GcRules.rule(family)).build());
    }
    return table.build();
  }
}
