package io.refloat.drill.sideload;

import static io.refloat.drill.sideload.SideLoad.FAMILY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.drill.history.Promise;
import io.refloat.localcluster.Jvm;
import io.refloat.protocol.Address;
import io.refloat.protocol.admin.Operation;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/**
 * While a table is held, one operator alters a family's age and another its versions. In either
 * order, both must hold afterwards. They use the command line, so that whichever layer fills in the
 * limits that were not given is tested.
 */
public final class QueuedAlterations {
  private static final Duration PAUSE = Duration.ofSeconds(5);

  private final SideLoad load;
  private final Admin admin;
  private final List<String> java;

  private QueuedAlterations(SideLoad load, Path folder) throws IOException {
    this.load = load;
    admin = load.connect().admin();
    java = Jvm.command(folder.resolve("alterations.options"));
  }

  /** It keeps a file in {@code folder}. */
  public static void start(SideLoad load, Path folder) throws IOException {
    load.repeat(1, PAUSE, new QueuedAlterations(load, folder)::round);
  }

  private void round(RandomGenerator random) throws IOException, InterruptedException {
    String table = load.newTableName();
    admin.run(SideLoad.creation(table, 1));
    Family wanted =
        Family.named(FAMILY)
            .withMaxAge(Duration.ofDays(random.nextInt(1, 100)))
            .withMaxVersions(random.nextInt(2, 100));
    var limits =
        new ArrayList<>(
            List.of("age=" + wanted.maxAge().toDays() + "d", "versions=" + wanted.maxVersions()));
    long hold = admin.submit(OperationRequest.holdTable(table));
    OptionalLong first = queue(table, limits.remove(random.nextInt(2)));
    OptionalLong second = queue(table, limits.getFirst());
    admin.cancel(hold);
    if (completes(first) && completes(second)) {
      load.noteChecked();
      List<Family> found = admin.table(table).families();
      if (!found.equals(List.of(wanted))) {
        load.broke(
            Promise.WHOLE_OPERATIONS,
            "alterations %d and %d completed, and left %s in place of %s"
                .formatted(first.getAsLong(), second.getAsLong(), found, wanted));
      }
    }
    admin.submit(OperationRequest.dropTable(table));
  }

  private boolean completes(OptionalLong operation) {
    return operation.isPresent()
        && admin.await(operation.getAsLong()).getState() == Operation.State.COMPLETED;
  }

  /** Returns the operation's id, unless the command failed, as it may amid faults. */
  private OptionalLong queue(String table, String limit) throws IOException, InterruptedException {
    var command = new ArrayList<>(java);
    command.addAll(List.of("-Xmx128m", "-XX:TieredStopAtLevel=1", Jvm.MAIN_CLASS));
    command.addAll(List.of("table", "alter", table, "--family=" + FAMILY + "," + limit));
    command.addAll(List.of("--no-wait", "--yes"));
    command.add(
        load.coordinators().stream()
            .map(Address::toString)
            .collect(joining(",", "--cluster=", "")));
    Process process = new ProcessBuilder(command).redirectError(Redirect.DISCARD).start();
    try {
      return process.waitFor() == 0
          ? OptionalLong.of(
              Long.parseLong(new String(process.getInputStream().readAllBytes(), UTF_8).strip()))
          : OptionalLong.empty();
    } finally {
      process.destroyForcibly();
    }
  }
}
