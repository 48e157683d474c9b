package io.refloat.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Output;
import io.refloat.cli.frame.Verdict;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.Scan;
import io.refloat.client.ShardInfo;
import io.refloat.client.Table;
import io.refloat.protocol.Limits;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.ProcessCredentials;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat snapshot export}. */
@Command(
    name = "export",
    description = {
      "Write a snapshot to a folder as 'refloat import' reads it, with a file for each shard, and with every version unless --versions is given.",
      "The file _SUCCESS appears last. The shards are read at once, from a clone that is dropped afterwards.",
      "Unless you are an admin, you must own its name, TABLE.export-*, and have space for it."
    },
    footer = "refloat snapshot export monday --to exported")
public final class ExportCommand extends ClientCommand {
  private static final int MOST_JOBS = 256;

  @Parameters(paramLabel = "NAME")
  private String snapshot;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "FOLDER",
      description = "A new or empty one.")
  private Path folder;

  @Option(names = "--jobs", paramLabel = "N", description = "Shards to read at once. Default: 8.")
  private int jobs = 8;

  @Mixin private Reading reading;

  @Override
  protected void run(RefloatClient client) throws IOException, InterruptedException {
    if (jobs < 1 || jobs > MOST_JOBS) {
      throw CommandFailure.invalid("--jobs takes from 1 to " + MOST_JOBS);
    }
    requireEmptyFolder();
    reading.useExportFormat();
    Admin admin = client.admin();
    String id = "export-" + UUID.randomUUID();
    String clone = isBoundByGrants() ? nameForOwner(admin, id) : id;
    OperationRequest cloning =
        OperationRequest.cloneTable(snapshot, clone).withMaxAge(Duration.ZERO).withToken(id);
    OperationRequest drop = OperationRequest.dropTable(clone).purging().withToken("drop-" + id);
    // A table that is still being made cannot be dropped. The token makes this the same clone.
    var ifInterrupted =
        new Thread(
            () -> {
              admin.run(cloning);
              admin.submit(drop);
            });
    Runtime.getRuntime().addShutdownHook(ifInterrupted);
    long cells;
    try {
      admin.run(cloning);
      cells = exportAndDrop(client, clone, drop);
    } finally {
      Runtime.getRuntime().removeShutdownHook(ifInterrupted);
    }
    publishParts();
    output().result(Map.of("cells", cells), () -> "Exported " + cells + " cell(s).");
  }

  private static boolean isBoundByGrants() {
    return ProcessCredentials.get()
        .filter(it -> !it.holder().role().includes(AccessRole.ADMIN))
        .isPresent();
  }

  /** It begins as its table's does, so the same pattern grants it, and limits its space. */
  private String nameForOwner(Admin admin, String id) {
    String table =
        admin
            .snapshot(snapshot)
            .orElseThrow(
                () ->
                    CommandFailure.invalid(
                        "there is no snapshot '" + snapshot + "' that you may read"))
            .getTable();
    return Ascii.truncate(table, Limits.MAX_NAME_LENGTH - id.length() - 1, "") + "." + id;
  }

  /** A failure leaves parts in the folder, and perhaps the clone. */
  private long exportAndDrop(RefloatClient client, String clone, OperationRequest drop)
      throws IOException, InterruptedException {
    try {
      try {
        return exportAll(
            client.table(clone),
            TableTime.of(client, clone),
            client.admin().shards(clone),
            Files.createDirectory(unfinished()));
      } finally {
        client.admin().run(drop);
      }
    } catch (RefloatException | CommandFailure e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e, Verdict.of(e).afterChanges());
    }
  }

  /** Keeps the parts of an export that fails, or is killed, from being taken for all. */
  private Path unfinished() {
    return folder.resolve("_temporary");
  }

  private void publishParts() throws IOException {
    try (Stream<Path> parts = Files.list(unfinished())) {
      for (Path part : parts.toList()) {
        Files.move(part, folder.resolve(part.getFileName()));
      }
    }
    Files.delete(unfinished());
    Files.createFile(folder.resolve("_SUCCESS"));
  }

  private void requireEmptyFolder() throws IOException {
    try (Stream<Path> contents = Files.list(Files.createDirectories(folder))) {
      if (contents.findAny().isPresent()) {
        throw CommandFailure.invalid(folder + " is not empty");
      }
    }
  }

  private long exportAll(Table table, TableTime time, List<ShardInfo> shards, Path to)
      throws InterruptedException {
    ExecutorService threads = Executors.newFixedThreadPool(jobs);
    try {
      var whole = ExportPart.Export.withNewId(shards.size());
      var parts = new ExecutorCompletionService<Long>(threads);
      for (int i = 0; i < shards.size(); i++) {
        Scan scan = Scan.range(shards.get(i).start(), shards.get(i).end());
        Path file = to.resolve(String.format(Locale.ROOT, "part-%07d.tsv", i));
        var part = new ExportPart(whole, i + 1);
        var _ = parts.submit(() -> export(table, scan, time, part, file));
      }
      long cells = 0;
      for (int done = 0; done < shards.size(); done++) {
        output().progress("exported %,d of %,d shards".formatted(done, shards.size()));
        cells += parts.take().get();
      }
      return cells;
    } catch (ExecutionException e) {
      throw new CommandFailure(
          "the export is not whole: " + requireNonNull(e.getCause()).getMessage(), e);
    } finally {
      threads.shutdownNow();
    }
  }

  private long export(Table table, Scan scan, TableTime time, ExportPart part, Path path)
      throws IOException {
    try (var file = new FileOutputStream(path.toFile())) {
      var out = new PrintStream(new BufferedOutputStream(file, 1 << 16), false, UTF_8);
      long cells = reading.print(table, scan, time, part, new Output(out, System.err, false));
      if (out.checkError()) {
        throw new IOException("cannot write " + path);
      }
      file.getFD().sync();
      return cells;
    }
  }
}
