package io.refloat.cli.operations;

import io.refloat.backup.BackupException;
import io.refloat.backup.BackupLocation;
import io.refloat.backup.BackupRepository;
import io.refloat.backup.BackupRepository.Entry;
import io.refloat.cli.frame.ByteSizes;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Subcommand;
import io.refloat.cli.frame.TextTable;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.environment.Environment;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat backup}. */
@Command(
    name = "backup",
    description = "Copy tables to a folder or to S3, and bring them back in any cluster.",
    footer = "refloat backup create metrics monday --to s3://backups/refloat",
    subcommands = {
      BackupCommand.Create.class,
      BackupCommand.ListAll.class,
      BackupCommand.Verify.class,
      BackupCommand.Restore.class,
      BackupCommand.Delete.class,
      BackupCommand.Prune.class,
      BackupCommand.Adopt.class,
      ScheduleCommand.class
    })
public final class BackupCommand {
  static final String WHERE =
      "A folder that every server and coordinator can reach, or s3://BUCKET/PREFIX.";

  static final String RATE = "The most that each server copies in a second. Default: 128.";
  static final String MAX_AGE =
      "Raise shorter limits on age to this, as of the backup. 0 is for ever.";

  /** An operation in which the servers copy files. */
  abstract static class Copying extends OperationCommand {
    @Option(names = "--rate", paramLabel = "MIB", description = RATE)
    private @Nullable Integer mebibytes;

    abstract OperationRequest unpaced();

    @Override
    final OperationRequest request(Admin admin) {
      return mebibytes == null ? unpaced() : unpaced().withCopyRate(mebibytes.longValue() << 20);
    }
  }

  @Command(
      name = "create",
      description = {
        "Back up a table as it is now, while it serves.",
        "Files that its last backup in the same place has are not copied again."
      },
      footer = "refloat backup create metrics monday --to /mnt/backups")
  static final class Create extends Copying {
    @Parameters(index = "0", paramLabel = "TABLE")
    private String table;

    @Parameters(index = "1", paramLabel = "NAME")
    private String name;

    @Option(names = "--to", required = true, paramLabel = "WHERE", description = WHERE)
    private String where;

    @Override
    OperationRequest unpaced() {
      return OperationRequest.createBackup(
          table, name, BackupLocation.parse(where).withAddOnBuilt().text());
    }
  }

  @Command(
      name = "restore",
      description = "Make a new table from a backup. It appears whole, or not at all.",
      footer = "refloat backup restore monday --from /mnt/backups --as metrics-monday")
  static final class Restore extends Copying {
    @Parameters(index = "0", paramLabel = "NAME")
    private String name;

    @Option(names = "--from", required = true, paramLabel = "WHERE", description = WHERE)
    private String where;

    @Option(
        names = "--as",
        paramLabel = "TABLE",
        description =
            "The new table's name. Default: the one that it had, which this command reads there.")
    private @Nullable String table;

    @Option(names = "--max-age", paramLabel = "TIME", description = MAX_AGE)
    private @Nullable Duration maxAge;

    @Override
    OperationRequest unpaced() {
      String as = table != null ? table : using(where, it -> it.find(name).header().getTable());
      var request =
          OperationRequest.restoreBackup(
              name, BackupLocation.parse(where).withAddOnBuilt().text(), as);
      return maxAge == null ? request : request.withMaxAge(maxAge);
    }
  }

  interface Work<R> {
    R on(BackupRepository repository) throws IOException;
  }

  static <R> R using(String where, Work<R> work) {
    try (BackupRepository repository = BackupLocation.parse(where).open()) {
      return work.on(repository.inParallel(Environment.system()));
    } catch (IOException | BackupException e) {
      throw new CommandFailure(BackupException.describe(e), e);
    }
  }

  /** A command that goes to the backups itself, and so needs no cluster. */
  abstract static class Direct extends Subcommand {
    @Option(
        names = "--from",
        required = true,
        paramLabel = "WHERE",
        description = "A folder, or s3://BUCKET/PREFIX. No cluster is needed.")
    private String where;

    abstract void run(BackupRepository repository) throws IOException;

    @Override
    protected final void run() {
      using(
          where,
          repository -> {
            run(repository);
            return true;
          });
    }

    final void prune(BackupRepository repository) throws IOException {
      int files = repository.prune();
      output().result(Map.of("deleted_files", files), () -> "Files deleted: " + files);
    }
  }

  @Command(
      name = "list",
      description = "List the backups in a place, oldest first.",
      footer = "refloat backup list --from /mnt/backups")
  static final class ListAll extends Direct {
    record Listed(String name, String table, String state, String taken, long files, long bytes) {
      static Listed of(Entry entry) {
        return new Listed(
            entry.id().name(),
            entry.header().getTable(),
            entry.state().name().toLowerCase(Locale.ROOT),
            Instant.ofEpochSecond(entry.header().getTakenMicros() / 1_000_000).toString(),
            entry.header().getFiles(),
            entry.header().getBytes());
      }
    }

    @Override
    void run(BackupRepository repository) throws IOException {
      List<Listed> all = repository.list().stream().map(Listed::of).toList();
      var text = new TextTable("NAME", "TABLE", "STATE", "TAKEN", "FILES", "SIZE");
      all.forEach(
          it ->
              text.row(
                  it.name(),
                  it.table(),
                  it.state(),
                  it.taken(),
                  it.files(),
                  ByteSizes.format(it.bytes())));
      output().result(all, () -> all.isEmpty() ? "There is no backup there." : text.toString());
    }
  }

  @Command(
      name = "verify",
      description = "Read all of a backup, and name each file that is missing or damaged.",
      footer = "refloat backup verify monday --from /mnt/backups")
  static final class Verify extends Direct {
    @Parameters(index = "0", paramLabel = "NAME")
    private String name;

    private record Verdict(boolean ok, long files, long bytes, List<String> faults) {}

    @Override
    void run(BackupRepository repository) throws IOException {
      Entry backup = repository.find(name);
      String size = ByteSizes.format(backup.header().getBytes());
      var read = new AtomicLong();
      List<String> faults =
          repository.verify(
              backup.id(),
              bytes -> output().progress(ByteSizes.format(read.addAndGet(bytes)) + " of " + size));
      var verdict =
          new Verdict(
              faults.isEmpty(), backup.header().getFiles(), backup.header().getBytes(), faults);
      output()
          .result(
              verdict,
              () -> verdict.ok() ? "All " + size + " are sound." : String.join("\n", faults));
      if (!verdict.ok()) {
        throw new CommandFailure("backup '" + name + "' is damaged");
      }
    }
  }

  @Command(
      name = "delete",
      description = "Delete a backup, finished or not, and the files that no other needs.",
      footer = "refloat backup delete monday --from /mnt/backups --yes")
  static final class Delete extends Direct {
    @Parameters(index = "0", paramLabel = "NAME")
    private String name;

    @Option(names = "--yes", description = "Confirm it.")
    private boolean confirmed;

    @Override
    void run(BackupRepository repository) throws IOException {
      if (!confirmed) {
        throw CommandFailure.invalid(
            "this deletes backup '" + name + "' for good; confirm with --yes");
      }
      repository.delete(name);
      try {
        prune(repository);
      } catch (BackupException e) {
        output().note("The backup is deleted, but " + e.getMessage() + ".");
      }
    }
  }

  @Command(
      name = "adopt",
      description = {
        "Let files be pruned in a place that earlier releases have used.",
        "First see that 'backup list' shows every backup that you need."
      },
      footer = "refloat backup adopt --from /mnt/backups")
  static final class Adopt extends Direct {
    @Override
    void run(BackupRepository repository) throws IOException {
      int backups = repository.adopt();
      output().result(Map.of("backups", backups), () -> "Backups in the index: " + backups);
    }
  }

  @Command(
      name = "prune",
      description = "Delete the files that no backup needs, such as those of one that failed.",
      footer = "refloat backup prune --from /mnt/backups")
  static final class Prune extends Direct {
    @Override
    void run(BackupRepository repository) throws IOException {
      prune(repository);
    }
  }
}
