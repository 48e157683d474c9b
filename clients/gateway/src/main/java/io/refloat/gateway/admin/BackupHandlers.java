package io.refloat.gateway.admin;

import static io.refloat.gateway.calls.CallStatuses.failure;
import static io.refloat.gateway.calls.CallStatuses.invalid;
import static io.refloat.gateway.calls.CallStatuses.unimplemented;

import com.google.bigtable.admin.v2.Backup;
import com.google.bigtable.admin.v2.BackupInfo;
import com.google.bigtable.admin.v2.CreateBackupMetadata;
import com.google.bigtable.admin.v2.CreateBackupRequest;
import com.google.bigtable.admin.v2.DeleteBackupRequest;
import com.google.bigtable.admin.v2.GetBackupRequest;
import com.google.bigtable.admin.v2.GetTableRequest;
import com.google.bigtable.admin.v2.ListBackupsRequest;
import com.google.bigtable.admin.v2.ListBackupsResponse;
import com.google.bigtable.admin.v2.RestoreInfo;
import com.google.bigtable.admin.v2.RestoreSourceType;
import com.google.bigtable.admin.v2.RestoreTableMetadata;
import com.google.bigtable.admin.v2.RestoreTableRequest;
import com.google.bigtable.admin.v2.Table;
import com.google.bigtable.admin.v2.UpdateBackupRequest;
import com.google.longrunning.GetOperationRequest;
import com.google.longrunning.Operation;
import com.google.protobuf.Any;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import com.google.protobuf.Timestamp;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import io.refloat.client.OperationRequest;
import io.refloat.environment.Environment;
import io.refloat.gateway.calls.GatewayCall;
import io.refloat.gateway.calls.ResourceNames;
import io.refloat.gateway.calls.ResourceNames.BackupName;
import io.refloat.protocol.admin.Operation.State;
import io.refloat.protocol.admin.SnapshotOrigin;
import io.refloat.protocol.admin.SnapshotSummary;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Bigtable's backups. They lie in the cluster that made them, so here each is the operator's
 * snapshot of the same name. A restore is answered when it is done. A backup may wait for hours
 * behind other operations, and is then polled.
 */
public final class BackupHandlers {
  /** Bigtable's jars have its messages, but not its service. */
  public static final MethodDescriptor<GetOperationRequest, Operation> GET_OPERATION =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(GetOperationRequest.getDefaultInstance()),
              ProtoUtils.marshaller(Operation.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("google.longrunning.Operations/GetOperation")
          .build();

  private static final Pattern OPERATION =
      Pattern.compile("operations/(.+)/operations/(\\d{1,18})");

  /** How the coordinator describes an operation that makes a snapshot. */
  private static final Pattern TAKING = Pattern.compile("snapshot (\\S+) as ([^\\s,]+).*");

  private static final int MAX_PER_PAGE = 1_000;
  private static final long LAST_SECOND = Instant.parse("9999-12-31T23:59:59Z").getEpochSecond();

  private final TableAdminHandlers tables;

  private final ResourceNames names;
  private final Environment environment;

  public BackupHandlers(TableAdminHandlers tables, ResourceNames names, Environment environment) {

    this.tables = tables;
    this.names = names;
    this.environment = environment;
  }

  public Operation create(CreateBackupRequest request, GatewayCall call) {
    BackupName name = nameIn(request.getParent(), request.getBackupId());
    Backup wanted = request.getBackup();
    String table = names.table(wanted.getSourceTable());
    if (wanted.getBackupType() == Backup.BackupType.HOT) {
      throw unimplemented("a hot backup");
    }
    return progressOf(
        name,
        tables.start(OperationRequest.createSnapshot(table, name.id(), expiryOf(wanted)), call),
        call);
  }

  /** Its name says all that is needed, so any gateway can answer. */
  public Operation poll(GetOperationRequest request, GatewayCall call) {
    Matcher parts = OPERATION.matcher(request.getName());
    if (!parts.matches()) {
      throw invalid("only the operation that creates a backup can be polled");
    }
    BackupName name = names.backup(parts.group(1));
    var taking = tables.adminFor(call).operation(Long.parseLong(parts.group(2)));
    if (!taking.getKind().equals("create_snapshot")) {
      throw failure(Status.NOT_FOUND, "there is no operation '" + request.getName() + "'");
    }
    return progressOf(name, taking, call);
  }

  private Operation progressOf(
      BackupName name, io.refloat.protocol.admin.Operation taking, GatewayCall call) {
    long id = taking.getId();
    if (taking.getState() == State.COMPLETED) {
      return taken(name, id, call);
    }
    var operation =
        named(
            name.resource(),
            id,
            CreateBackupMetadata.newBuilder().setName(name.resource()).build());
    if (taking.getState() == State.ROLLED_BACK) {
      operation
          .setDone(true)
          .getErrorBuilder()
          .setCode(Status.Code.ABORTED.value())
          .setMessage("it was rolled back: " + taking.getReason());
    }
    return operation.build();
  }

  private Operation taken(BackupName name, long id, GatewayCall call) {
    Backup made = lookUp(name, call);
    var metadata =
        CreateBackupMetadata.newBuilder()
            .setName(made.getName())
            .setSourceTable(made.getSourceTable())
            .setStartTime(made.getStartTime())
            .setEndTime(made.getEndTime());
    return done(made.getName(), id, metadata.build(), made);
  }

  public Backup get(GetBackupRequest request, GatewayCall call) {
    return lookUp(names.backup(request.getName()), call);
  }

  public ListBackupsResponse list(ListBackupsRequest request, GatewayCall call) {
    var _ = nameIn(request.getParent(), "-");

    if (request.getPageSize() < 0) {
      throw invalid("page_size cannot be negative");
    }
    int size =
        request.getPageSize() == 0 ? MAX_PER_PAGE : Math.min(request.getPageSize(), MAX_PER_PAGE);
    List<SnapshotSummary> rest =
        tables.inTurn(
            call,
            () ->
                snapshotsAndWaiting(call)
                    .filter(it -> isBackup(it) && placeOf(it).compareTo(request.getPageToken()) > 0)
                    .sorted(Comparator.comparing(BackupHandlers::placeOf))
                    .limit(size + 1)
                    .toList());
    var page = ListBackupsResponse.newBuilder();
    rest.stream()
        .limit(size)
        .forEach(it -> page.addBackups(describe(nameIn(request.getParent(), it.getName()), it)));
    return page.setNextPageToken(rest.size() > size ? placeOf(rest.get(size - 1)) : "").build();
  }

  /** Sorts the newest first, and serves as a page's token. */
  private static String placeOf(SnapshotSummary backup) {
    return HexFormat.of().toHexDigits(Long.MAX_VALUE - backup.getCreatedMicros())
        + backup.getName();
  }

  public Backup update(UpdateBackupRequest request, GatewayCall call) {
    BackupName name = names.backup(request.getBackup().getName());
    if (!Set.copyOf(request.getUpdateMask().getPathsList()).equals(Set.of("expire_time"))) {
      throw invalid("the update_mask must be expire_time");
    }
    tables.run(OperationRequest.keepSnapshotUntil(name.id(), expiryOf(request.getBackup())), call);
    return lookUp(name, call);
  }

  public Empty delete(DeleteBackupRequest request, GatewayCall call) {
    BackupName name = names.backup(request.getName());
    var _ = lookUpFinished(name, call);
    tables.run(OperationRequest.deleteSnapshot(name.id()), call);
    return Empty.getDefaultInstance();
  }

  public Operation restore(RestoreTableRequest request, GatewayCall call) {
    String resource = request.getParent() + "/tables/" + request.getTableId();
    String table = names.table(resource);
    BackupName name = names.backup(request.getBackup());
    Backup source = lookUpFinished(name, call);
    OperationRequest clone =
        OperationRequest.cloneTable(name.id(), table).withMaxAge(Duration.ZERO);
    // In Bigtable a restored table inherits no rule for garbage.
    long id = tables.run(clone.keepingAllVersions(), call);
    var origin =
        BackupInfo.newBuilder()
            .setBackup(source.getName())
            .setSourceTable(source.getSourceTable())
            .setStartTime(source.getStartTime())
            .setEndTime(source.getEndTime());
    var metadata =
        RestoreTableMetadata.newBuilder()
            .setName(resource)
            .setSourceType(RestoreSourceType.BACKUP)
            .setBackupInfo(origin);
    Table.Builder made =
        tables.get(GetTableRequest.newBuilder().setName(resource).build(), call).toBuilder()
            .setRestoreInfo(
                RestoreInfo.newBuilder()
                    .setSourceType(RestoreSourceType.BACKUP)
                    .setBackupInfo(origin));
    return done(resource, id, metadata.build(), made.build());
  }

  private BackupName nameIn(String cluster, String id) {
    return names.backup(cluster + "/backups/" + id);
  }

  private Backup lookUp(BackupName name, GatewayCall call) {
    return tables
        .adminFor(call)
        .snapshot(name.id())
        .or(
            () ->
                beingTaken(call).stream().filter(it -> it.getName().equals(name.id())).findFirst())
        .or(
            () ->
                tables
                    .adminFor(call)
                    .snapshot(name.id())) // its operation may have ended in between
        .filter(BackupHandlers::isBackup)
        .map(it -> describe(name, it))
        .orElseThrow(() -> failure(Status.NOT_FOUND, "there is no backup '" + name.id() + "'"));
  }

  private Backup lookUpFinished(BackupName name, GatewayCall call) {
    Backup backup = lookUp(name, call);
    if (backup.getState() == Backup.State.CREATING) {
      throw failure(Status.FAILED_PRECONDITION, "the backup '" + name.id() + "' is being created");
    }
    return backup;
  }

  private Stream<SnapshotSummary> snapshotsAndWaiting(GatewayCall call) {
    var byName = new HashMap<String, SnapshotSummary>();
    beingTaken(call).forEach(it -> byName.putIfAbsent(it.getName(), it));
    tables.adminFor(call).snapshots().forEach(it -> byName.put(it.getName(), it));
    return byName.values().stream();
  }

  /** A snapshot has no record while its operation waits for its locks. */
  private List<SnapshotSummary> beingTaken(GatewayCall call) {
    var found = new ArrayList<SnapshotSummary>();
    for (var operation : tables.adminFor(call).operations(true)) {
      Matcher parts = TAKING.matcher(operation.getDescription());
      if (operation.getKind().equals("create_snapshot") && parts.matches()) {
        found.add(
            SnapshotSummary.newBuilder()
                .setTable(parts.group(1))
                .setName(parts.group(2))
                .setOrigin(SnapshotOrigin.OPERATOR)
                .setState(SnapshotSummary.State.TAKING)
                .setCreatedMicros(operation.getSubmittedMicros())
                .build());
      }
    }
    return found;
  }

  /**
   * Only the cluster's own snapshots, for copies that are under way, have a colon in their names.
   */
  private static boolean isBackup(SnapshotSummary snapshot) {
    return snapshot.getOrigin() == SnapshotOrigin.OPERATOR && !snapshot.getName().contains(":");
  }

  private Instant expiryOf(Backup wanted) {
    Timestamp time = wanted.getExpireTime();
    long now = TimeUnit.MICROSECONDS.toSeconds(environment.wallMicros());
    if (time.getSeconds() <= now || time.getSeconds() > LAST_SECOND) {
      throw invalid("a backup needs an expire_time in the future");
    }
    return Instant.ofEpochSecond(time.getSeconds(), time.getNanos());
  }

  private static Backup describe(BackupName name, SnapshotSummary snapshot) {
    Timestamp taken = timestampOf(snapshot.getCreatedMicros());
    var backup =
        Backup.newBuilder()
            .setName(name.resource())
            .setSourceTable(name.instance() + "/tables/" + snapshot.getTable())
            .setStartTime(taken)
            .setSizeBytes(snapshot.getStoredBytes())
            .setBackupType(Backup.BackupType.STANDARD)
            .setState(Backup.State.CREATING);
    if (snapshot.getState() == SnapshotSummary.State.DAMAGED) {
      backup.setState(Backup.State.STATE_UNSPECIFIED).setEndTime(taken);
    } else if (snapshot.getState() != SnapshotSummary.State.TAKING) {
      backup.setState(Backup.State.READY).setEndTime(taken);
    }
    if (snapshot.getExpiresMicros() != 0) {
      backup.setExpireTime(timestampOf(snapshot.getExpiresMicros()));
    }
    return backup.build();
  }

  private static Timestamp timestampOf(long micros) {
    Instant time = Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    return Timestamp.newBuilder()
        .setSeconds(time.getEpochSecond())
        .setNanos(time.getNano())
        .build();
  }

  private static Operation done(String resource, long id, Message metadata, Message response) {
    return named(resource, id, metadata).setDone(true).setResponse(Any.pack(response)).build();
  }

  private static Operation.Builder named(String resource, long id, Message metadata) {
    return Operation.newBuilder()
        .setName("operations/" + resource + "/operations/" + id)
        .setMetadata(Any.pack(metadata));
  }
}
