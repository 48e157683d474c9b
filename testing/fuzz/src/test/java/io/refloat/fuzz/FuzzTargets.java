package io.refloat.fuzz;

import com.sun.management.ThreadMXBean;
import io.refloat.backup.BackupObjectFuzz;
import io.refloat.cli.data.CellLinesFuzz;
import io.refloat.coordinator.api.AdminRequestFuzz;
import io.refloat.coordinator.backup.BackupManifestFuzz;
import io.refloat.coordinator.format.CoordinatorRecordFuzz;
import io.refloat.fileservice.catalog.disk.CatalogLogFuzz;
import io.refloat.fileservice.catalog.disk.CatalogSnapshotFuzz;
import io.refloat.fileservice.catalog.state.CatalogCommandFuzz;
import io.refloat.fileservice.client.LocatorFuzz;
import io.refloat.fileservice.lengths.SavedLengthsFuzz;
import io.refloat.fileservice.segment.FramesFuzz;
import io.refloat.filter.RegexFuzz;
import io.refloat.procedure.log.ProcedureLogFuzz;
import io.refloat.procedure.log.ProcedureSnapshotFuzz;
import io.refloat.protocol.PackedRowsFuzz;
import io.refloat.protocol.RequestScreenFuzz;
import io.refloat.server.bulkload.StagedCellsFuzz;
import io.refloat.server.checkpoint.ManifestFuzz;
import io.refloat.server.recovery.HandoverFuzz;
import io.refloat.server.rpc.DataRequestFuzz;
import io.refloat.shard.dedup.DedupTableFuzz;
import io.refloat.shard.edit.EditFuzz;
import io.refloat.shard.file.BlockFuzz;
import io.refloat.shard.file.LogEntryFuzz;
import io.refloat.shard.file.SortedFileFuzz;
import java.lang.management.ManagementFactory;
import java.util.Locale;
import java.util.function.Supplier;

/** Every decoder that is fuzzed. A new format gets a line here. */
enum FuzzTargets {
  REQUEST_SCREEN(RequestScreenFuzz::new),
  DATA_REQUEST(DataRequestFuzz::new),
  PACKED_ROWS(PackedRowsFuzz::new),
  REGEX(RegexFuzz::new),
  ADMIN_REQUEST(AdminRequestFuzz::new),
  EDIT(EditFuzz::new),
  LOG_ENTRY(LogEntryFuzz::new),
  HANDOVER(HandoverFuzz::new),
  BLOCK(BlockFuzz::byRows),
  COLUMN_BLOCK(BlockFuzz::byColumns),
  SORTED_FILE(SortedFileFuzz::asFile),
  SUMMARIZED_FILE(SortedFileFuzz::asFileWithSummary),
  RUN(SortedFileFuzz::asRun),
  DEDUP_TABLE(DedupTableFuzz::new),
  MANIFEST(ManifestFuzz::new),
  LOCATOR(LocatorFuzz::new),
  FRAMES(FramesFuzz::new),
  SAVED_LENGTHS(SavedLengthsFuzz::new),
  CATALOG_COMMAND(CatalogCommandFuzz::new),
  CATALOG_LOG(CatalogLogFuzz::new),
  CATALOG_SNAPSHOT(CatalogSnapshotFuzz::new),
  PROCEDURE_LOG(ProcedureLogFuzz::new),
  PROCEDURE_SNAPSHOT(ProcedureSnapshotFuzz::new),
  COORDINATOR_RECORD(CoordinatorRecordFuzz::new),
  STAGED_CELLS(StagedCellsFuzz::new),
  BACKUP_MANIFEST(BackupManifestFuzz::new),
  BACKUP_OBJECT(BackupObjectFuzz::new),
  CELL_LINES(CellLinesFuzz::new);

  /** Inputs are a few kilobytes, so a decoder that takes this much has believed a length. */
  private static final long MOST_ALLOCATED_BYTES = 32 << 20;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @SuppressWarnings("ImmutableEnumChecker")
  private final Supplier<FuzzTarget> maker;

  FuzzTargets(Supplier<FuzzTarget> maker) {
    this.maker = maker;
  }

  static FuzzTargets named(String label) {
    return valueOf(label.toUpperCase(Locale.ROOT).replace('-', '_'));
  }

  FuzzTarget create() {
    return maker.get();
  }

  String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Measures twice, since the first time may have loaded classes. */
  static void decodeInBoundedMemory(FuzzTarget target, byte[] input) throws Exception {
    if (allocatedBy(target, input) > MOST_ALLOCATED_BYTES) {
      long bytes = allocatedBy(target, input);
      if (bytes > MOST_ALLOCATED_BYTES) {
        throw new AssertionError("%,d bytes of input took %,d".formatted(input.length, bytes));
      }
    }
  }

  private static long allocatedBy(FuzzTarget target, byte[] input) throws Exception {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    target.decode(input.clone());
    return THREADS.getCurrentThreadAllocatedBytes() - before;
  }
}
