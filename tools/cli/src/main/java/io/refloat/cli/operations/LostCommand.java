package io.refloat.cli.operations;

import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat lost}. */
@Command(
    name = "lost",
    description = "See which data has lost all of its copies, or go on without it.",
    footer = "refloat lost list",
    subcommands = {LostCommand.Listing.class, LostCommand.Abandon.class})
public final class LostCommand {
  @Command(
      name = "list",
      description = "List the lost files and logs that shards need, with their tables and keys.",
      footer = "refloat lost list --json")
  static final class Listing extends ClientCommand {
    @Override
    protected void run(RefloatClient client) {
      output().progress("looking");
      var listing = LossListing.of(client.admin().losses(true));
      output().result(listing, () -> listing.text(Integer.MAX_VALUE));
    }
  }

  @Command(
      name = "abandon",
      description = {
        "Give up lost files and logs for good, so that their shards can serve what live"
            + " disks still have.",
        "Acknowledged writes are lost, and rows that they had changed or deleted may show as they were"
            + " before. First try every dead file node's disk, and keep the output of 'lost list'."
      },
      footer = {"refloat lost abandon sorted/812/3 --yes", "refloat lost abandon --all --yes"})
  static final class Abandon extends OperationCommand {
    private static final int MOST_PATHS = 10_000;

    @Parameters(paramLabel = "PATH", description = "As 'refloat lost list' shows it.")
    private List<String> paths = List.of();

    @Option(names = "--all", description = "All that is lost just now, up to 10,000 files.")
    private boolean all;

    @Option(names = "--yes", description = "Confirm that the data is to be given up.")
    private boolean confirmed;

    @Option(
        names = "--server-is-off",
        description =
            "Vouch that the servers which wrote those logs no longer run. One that is only cut off would go on acknowledging writes.")
    private boolean serverIsOff;

    @Override
    OperationRequest request(Admin admin) {
      if (all != paths.isEmpty()) {
        throw CommandFailure.invalid("name what is to be given up, or else give --all");
      }
      if (!confirmed) {
        throw CommandFailure.invalid(
            "this gives up acknowledged writes for good, and cells that they had deleted or"
                + " overwritten may show again; confirm with --yes");
      }
      List<String> lost = paths;
      if (all) {
        var listing = LossListing.of(admin.losses(true));
        listing.shortfall().ifPresent(output()::note);
        lost =
            Stream.concat(
                    listing.files().stream().map(LossListing.File::path),
                    listing.claims().stream().map(LossListing.Claim::path))
                .distinct()
                .limit(MOST_PATHS)
                .toList();
      }
      if (lost.isEmpty()) {
        throw CommandFailure.invalid("no shard needs anything that is lost");
      }
      return serverIsOff
          ? OperationRequest.abandonLostWithServersOff(lost)
          : OperationRequest.abandonLost(lost);
    }
  }
}
