package io.refloat.drill.fleet;

import io.refloat.backup.BackupLocation;
import io.refloat.backup.BackupRepository;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.drill.DrillRun;
import io.refloat.drill.fleet.PhaseCosts.Work;
import io.refloat.drill.standin.Churn;
import io.refloat.environment.Environment;
import io.refloat.protocol.backup.BackupHeader;

/**
 * Backs the largest table up twice, prunes what only the first backup needs, drops the table for
 * good and restores it. It shows what that costs a coordinator, since no bytes are copied.
 */
record BackupTrial(DrillRun run, FleetCluster cluster, PhaseCosts phases, Gauges active) {
  private static final long UNPACED = 1L << 40;

  void perform() throws Exception {
    Admin admin = cluster.admin;
    String where = cluster.local.folder().resolve("backups").toString();
    copy("first_backup", OperationRequest.createBackup(Churn.TABLE, "first", where));
    copy("second_backup", OperationRequest.createBackup(Churn.TABLE, "second", where));
    int shards = admin.shards(Churn.TABLE).size();
    try (BackupRepository opened = new BackupLocation(where).open()) {
      BackupRepository place = opened.inParallel(Environment.system());
      place.delete("first");
      phase("prune", () -> run.step("pruned " + place.prune() + " files"));
      phase("purge", () -> admin.run(OperationRequest.dropTable(Churn.TABLE).purging()));
      long ofOthers = admin.status().getStoredBytes();
      cluster.files.setInBulk(true);
      copy("restore", OperationRequest.restoreBackup("second", where, Churn.TABLE));
      cluster.files.setInBulk(false);
      long bytes = admin.status().getStoredBytes() - ofOthers;
      BackupHeader header = place.find("second").header();
      if (admin.shards(Churn.TABLE).size() != shards || bytes != header.getBytes()) {
        run.violations()
            .add(
                "the restored table has %d of %d bytes, or lacks shards"
                    .formatted(bytes, header.getBytes()));
      }
    }
  }

  private void copy(String name, OperationRequest request) throws Exception {
    phase(name, () -> cluster.admin.run(request.withCopyRate(UNPACED)));
  }

  private void phase(String name, Work work) throws Exception {
    phases.phase(name, active, work);
  }
}
