package io.refloat.coordinator.access;

import io.refloat.backup.BackupException;
import io.refloat.backup.BackupLocation;
import io.refloat.coordinator.operations.Locks;
import io.refloat.coordinator.operations.OwnerShare;
import io.refloat.coordinator.operations.Refusal;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.ProcedureStatus;
import io.refloat.procedure.View;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.admin.BackupCopy;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.admin.SubmitRequest.KindCase;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.Grants;
import io.refloat.protocol.security.Rights;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;

/**
 * Which operations a caller may submit who is no admin. These rights are new with grants, so they
 * need one whether or not grants are enforced. The methods that take a view run on the core.
 */
public final class Owners {
  /** Each acts on the request's table, but for those that {@link #admit} names. */
  private static final Set<KindCase> KINDS =
      EnumSet.of(
          KindCase.CREATE_TABLE,
          KindCase.ALTER_TABLE,
          KindCase.DROP_TABLE,
          KindCase.UNDROP_TABLE,
          KindCase.DELETE_ROWS,
          KindCase.SPLIT_SHARD,
          KindCase.MERGE_SHARDS,
          KindCase.FLUSH_TABLE,
          KindCase.COMPACT_TABLE,
          KindCase.STAGE_FILES,
          KindCase.ATTACH_FILES,
          KindCase.CREATE_SNAPSHOT,
          KindCase.CLONE_TABLE,
          KindCase.RESTORE_SNAPSHOT,
          KindCase.DELETE_SNAPSHOT,
          KindCase.KEEP_SNAPSHOT,
          KindCase.CREATE_BACKUP,
          KindCase.RESTORE_BACKUP);

  private Owners() {}

  public static String submitter(CertificateHolder tenant) {
    return OwnerShare.submitter(tenant.name());
  }

  /** Whether the caller may cancel and attend an operation of that submitter. */
  public static boolean commands(Rights rights, String submitter) {
    return rights.tenant().map(it -> submitter(it).equals(submitter)).orElse(true);
  }

  /**
   * Throws {@code PERMISSION_DENIED} for what its kind rules out, before any work is done for it.
   */
  public static void screen(Rights rights, SubmitRequest request) {
    if (rights.tenant().isPresent() && !KINDS.contains(request.getKindCase())) {
      throw rights.denial("needs the role admin for this operation");
    }
    rights.requireOwningAny();
  }

  /**
   * Throws {@code PERMISSION_DENIED} unless the caller may submit this now.
   *
   * @return why it is to be recorded as refused all the same
   */
  public static Optional<Refusal> admit(
      Rights rights, SubmitRequest request, View<ClusterState> view) {
    if (rights.tenant().isEmpty()) {
      return Optional.empty();
    }
    switch (request.getKindCase()) {
      case CREATE_BACKUP -> requirePlace(rights, request.getTable(), request.getCreateBackup());
      case RESTORE_BACKUP -> requirePlace(rights, request.getTable(), request.getRestoreBackup());
      case CLONE_TABLE -> {
        rights.require(Level.OWN, request.getTable());
        return admitUse(rights, Level.READ, request.getCloneTable().getName(), view);
      }
      case RESTORE_SNAPSHOT -> {
        return admitUse(rights, Level.OWN, request.getRestoreSnapshot().getName(), view);
      }
      case DELETE_SNAPSHOT -> {
        return admitUse(rights, Level.OWN, request.getDeleteSnapshot().getName(), view);
      }
      case KEEP_SNAPSHOT -> {
        return admitUse(rights, Level.OWN, request.getKeepSnapshot().getName(), view);
      }
      default -> rights.require(Level.OWN, request.getTable());
    }
    return Optional.empty();
  }

  /**
   * The operation names the snapshot, and one that waits for its lock could give that name to
   * another table's. With none waiting, whatever comes later has its turn after this one.
   */
  private static Optional<Refusal> admitUse(
      Rights rights, Level level, String name, View<ClusterState> view) {
    Optional<Snapshot> snapshot = view.state().snapshots().named(name);
    if (snapshot.isEmpty()) {
      return Refusal.unlessSnapshotExists(view.state(), name);
    }
    String table = snapshot.get().table();
    rights.require(level, table);
    if (!rights.grants().give(rights.tenant().orElseThrow().name(), level, table)) {
      throw rights.denial("has no grant on table '" + table + "', of which that is a snapshot");
    }
    String busy =
        "other operations wait for snapshot '" + name + "'; try again when they have ended";
    return view.queuedFor(Locks.snapshot(name)) == 0
        ? Optional.empty()
        : Optional.of(new Refusal(Refusal.Kind.INVALID, busy));
  }

  /** Servers use a place with their own rights, on any folder and with their own keys for S3. */
  private static void requirePlace(Rights rights, String table, BackupCopy copy) {
    rights.require(Level.OWN, table);
    var where = new BackupLocation(copy.getWhere());
    boolean isGranted =
        rights.grants().of(rights.tenant().orElseThrow().name()).stream()
            .filter(it -> !it.getBackupsIn().isEmpty() && Grants.matches(it.getPattern(), table))
            .anyMatch(it -> where.isWithin(new BackupLocation(it.getBackupsIn())));
    if (!isGranted) {
      throw rights.denial(
          "has no grant for backups of table '%s' in %s: see --backups-in of 'refloat grant'"
              .formatted(table, where));
    }
  }

  /** Only its manifest says of which table a backup is, so a restore asks when it has read that. */
  public static void requireSource(View<ClusterState> view, long restore, String table) {
    String submitter =
        view.procedure(new ProcedureId(restore)).map(ProcedureStatus::submitter).orElse("");
    Optional<String> owner = OwnerShare.ownerIn(submitter);
    if (owner.isPresent()
        && !new Grants(view.state().rules().getAccess()).give(owner.get(), Level.READ, table)) {
      throw new BackupException(
          "permission denied: %s has no grant to read table '%s', of which that is a backup"
              .formatted(owner.get(), table));
    }
  }
}
