package io.refloat.cli.operations;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.protocol.admin.SnapshotSummary;
import picocli.CommandLine.Option;

/** A command that deletes cells, and says how that can be taken back. */
abstract class UndoableCommand extends OperationCommand {
  @Option(names = "--yes", description = "Confirm that cells are to be deleted.")
  private boolean confirmed;

  @Option(
      names = "--purge",
      description =
          "Free the space at once. Otherwise this can be undone for a day, or is refused.")
  private boolean purge;

  abstract OperationRequest deletion();

  /** What is submitted without {@code --yes}, unless this throws. */
  abstract OperationRequest unconfirmed();

  /** The command that takes it back. */
  String undoCommand(SnapshotSummary kept) {
    return "refloat table restore " + kept.getName() + " --yes";
  }

  @Override
  final OperationRequest request(Admin admin) {
    if (!confirmed) {
      return unconfirmed();
    }
    return purge ? deletion().purging() : deletion();
  }

  @Override
  final void completed(Admin admin, long id) {
    if (!confirmed || purge) {
      return;
    }
    try {
      output()
          .note(
              admin
                  .undoOf(id)
                  .map(it -> "To undo this within a day: " + undoCommand(it))
                  .orElse("No snapshot is kept by which to undo this."));
    } catch (RefloatException _) {
      // The operation has completed, so the command must not seem to have failed.
      output().note("'refloat snapshot list' shows whether this can be undone.");
    }
  }
}
