package io.refloat.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that change tables, shards, limits and backups. */
interface OperationCommandCases extends StoreCases {
  @Test
  default void theAdviceToConfirmAnAlterationWorksWithTokens() {
    succeed("table create advised --family m");

    fail("table alter advised --family m,age=30d --token first", "a new --token");
    succeed("table alter advised --family m,age=30d --token second --yes --purge");
  }

  @Test
  default void aTableIsBackedUpVerifiedRestoredAndItsBackupDeleted(@TempDir Path where)
      throws IOException {
    succeed("table create precious --family f");
    succeed("put precious row f:q kept");
    succeed("backup create precious monday --to " + where);
    fail("backup create precious monday --to " + where, "already exists");
    fail("backup create precious monday --to s3://key:secret@bucket", "no credentials");
    assertThat(succeed("backup list --json --from " + where).json().findValuesAsText("state"))
        .containsExactly("complete");
    succeed("backup verify monday --from " + where);

    fail("backup restore monday --from " + where, "'precious' already exists");
    succeed("backup restore monday --as returned --from " + where);
    assertThat(succeed("scan returned --tsv").out()).isEqualTo("row\tf:q\tkept\n");

    fail("backup delete monday --from " + where, "--yes");
    assertThat(succeed("backup delete monday --yes --from " + where).out()).contains("deleted: 1");
    fail("backup verify monday --from " + where, "no backup 'monday'");
  }

  @Test
  default void aScheduleIsSetListedAndItsTablesAreRestored(@TempDir Path where) throws IOException {
    succeed("table create scheduled --family f");
    succeed("put scheduled row f:q kept");
    String terms = " --every 1h --keep 7d --to ";
    fail("backup schedule set site" + terms + where, "either --all");
    succeed("backup schedule set site --table scheduled" + terms + where);
    succeed(
        "backup schedule set broken --table scheduled"
            + terms
            + Files.createTempFile(where, "", ""));
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(succeed("backup schedule list --json").json().findValuesAsText("state"))
                    .containsExactly("failing", "ok"));
    assertThat(succeed("status").out()).contains("'broken' is FAILING").doesNotContain("'site'");
    succeed("backup schedule remove broken");
    succeed("backup schedule remove site");

    fail("backup schedule restore site --from " + where, "--skip-existing");
    succeed("table drop scheduled --yes");
    assertThat(succeed("backup schedule restore site --from " + where).out()).contains("restored");
    assertThat(succeed("scan scheduled --tsv").out()).isEqualTo("row\tf:q\tkept\n");

    Files.createFile(where.resolve("index/site.20270101T000000Z.unsaved." + "0".repeat(32)));
    fail("backup schedule restore site --skip-existing --from " + where, "not restored: unsaved");
  }

  @Test
  default void aCallerIsLimitedPausedAndResumed() throws IOException {
    succeed("table create shared --family m");
    succeed("limit set team-a --write 1.5MB/s --examine 2Ki/s --priority low");
    succeed("limit pause team-a --writes");

    assertThat(verdictOf("put shared row m:q v --caller team-a")).isEqualTo("paused none");
    succeed("scan shared --caller team-a");
    succeed("put shared row m:q v --caller team-b");
    assertThat(succeed("limit list").out()).contains("of 1.5MB/s", "of 2.05k/s", "low", "writes");

    succeed("limit resume team-a");
    succeed("put shared row m:q v --caller team-a");
    succeed("limit set team-a --write none");
    var listed = succeed("limit list --json").json().get("callers").get(0);
    assertThat(listed.path("write").isObject()).isFalse();
    assertThat(listed.get("examine").get("limit_per_second").asLong()).isEqualTo(2_048);
    succeed("limit remove team-a");
    fail("limit remove team-a", "has no limit");
  }

  @Test
  default void aMistypedLimitIsRefused() {
    fail("limit set team-x", "--write, --examine and --priority");
    fail("limit set team-x --write 5MB", "such as 5MB/s");
    fail("limit set team-x --write 0B/s", "'limit pause' stops a caller");
    fail("limit set team-x --write 99999PB/s", "too much");
    fail("limit set team-x --space 1TB", "--write, --examine and --priority");
    fail("limit set team-x --table t --space 1TB", "either a caller or");
    fail("limit set --table a*b --space 1TB", "table");
    assertThat(succeed("limit set --table unmade --space 2TB").err()).contains("no table 'unmade'");
    assertThat(succeed("limit list").out()).contains("0B of 2TB");
    succeed("limit remove --table unmade");
    assertThat(succeed("limit pause team-*").err()).contains("no caller of exactly that name");
    succeed("limit remove team-*");
  }

  @Test
  default void theKeyThatShardListPrintsNamesThatShard() throws IOException {
    Path splits = Files.writeString(folder().resolve("splits"), "\\x01\nA\n\\x80\n\\xf0\n");
    succeed("table create binary --family m --splits " + splits);

    succeed("shard merge binary \\x01");
    succeed("shard split binary \\xc0");
    String owner = shards("binary").get(2).get("server").asText();
    succeed("shard move binary \\x80 " + (owner.equals("server-1") ? "server-2" : "server-1"));

    assertThat(shards("binary").findValuesAsText("start"))
        .containsExactly("", "\\x01", "\\x80", "\\xc0", "\\xf0");
    assertThat(shards("binary").get(2).get("server").asText()).isNotEqualTo(owner);
    fail("shard split binary a\\b", "a backslash must begin");
  }

  @Test
  default void eachDeletionSaysHowToUndoItAndThatWorks() {
    succeed("table create regret --family a,age=1h --shards 2");
    succeed("put regret row a:q kept");
    succeed("snapshot create regret early");
    assertThat(succeed("snapshot list --json").out()).contains("\"early\"", "\"regret\"");
    succeed("put regret late a:q kept");
    String all = succeed("scan regret --tsv").out();
    fail("table delete-range regret --yes", "--prefix");
    fail("table delete-range regret --start= --yes", "--start is empty");

    for (String deletion :
        List.of(
            "drop regret",
            "truncate regret",
            "delete-range regret --prefix r",
            "delete-range regret --end m",
            "alter regret --drop-family a",
            "restore early")) {
      fail("table " + deletion, "--yes");
      String advice = succeed("table " + deletion + " --yes").err().strip();
      assertThat(refloat("scan regret --tsv").out()).isNotEqualTo(all);
      succeed(advice.substring("To undo this within a day: refloat ".length()));
      assertThat(succeed("scan regret --tsv").out()).as(deletion).isEqualTo(all);
    }

    succeed("table clone early regret-copy --max-age 0");
    succeed("snapshot delete early --yes");
    assertThat(succeed("scan regret-copy --tsv").out()).isEqualTo("row\ta:q\tkept\n");
    succeed("table drop regret-copy --yes --purge");
    fail("table undrop regret-copy", "no dropped table");
  }

  @Test
  default void thePrintedUndoOfADropReturnsThatTableAndNoLaterNamesake() {
    succeed("table create twice --family a");
    succeed("put twice row a:q kept");
    String advice = succeed("table drop twice --yes").err().strip();
    succeed("table create twice --family a");
    succeed("table drop twice --yes");

    succeed(advice.substring(advice.indexOf("table ")));

    assertThat(succeed("scan twice --tsv").out()).isEqualTo("row\ta:q\tkept\n");
  }

  /** Hazard 8: a table or family is created again under its old name. */
  @Test
  default void whatWasDroppedDoesNotComeBackWithItsName() {
    succeed("table create again --family a --family b");
    succeed("put again row a:q kept");
    succeed("put again row b:q dropped");
    succeed("table alter again --drop-family b --yes");
    succeed("table alter again --family b,age=7d");
    assertThat(succeed("table list").out()).contains("a b,age=7d");
    assertThat(succeed("scan again --tsv").out()).isEqualTo("row\ta:q\tkept\n");

    succeed("table drop again --yes");
    succeed("table create again --family a");
    assertThat(succeed("scan again --tsv").out()).isEmpty();
  }

  @Test
  default void whateverWouldDeleteCellsSaysWhichAndNeedsConfirming() {
    assertThat(succeed("table create limits --family a,versions=3,age=30d --family b").err())
        .contains("family 'a' will expire when they are 30 days old");
    long hourAgo = Instant.now().minusSeconds(3_600).toEpochMilli() * 1_000;
    assertThat(importInto("limits", "r\ta:q\tv\t@" + hourAgo + "\n").exitCode()).isZero();

    String alter = "table alter limits --family ";
    fail(
        alter + "a,age=6m",
        "older than 6 minutes (they are now kept for 30 days); confirm with --yes");
    fail(alter + "b,age=1d", "older than 1 day (they are now kept for ever)");
    fail(
        alter + "a,versions=2 --drop-family b",
        "(3 are now kept), and family 'b' with all its cells");
    for (String harmless :
        List.of("a", "a,age=30d", "a,age=31d", "a,versions=4", "a,age=0", "c,age=1s")) {
      succeed(alter + harmless);
    }
    assertThat(succeed("table list").out()).contains("a,versions=4 b c,age=1s");
    assertThat(succeed("scan limits --tsv").out()).isEqualTo("r\ta:q\tv\n");

    assertThat(succeed(alter + "a,age=6m --yes").err()).contains("6 minutes");
    assertThat(succeed("scan limits --tsv").out()).isEmpty();
  }

  @Test
  default void aRaiseThatHasBecomeALoweringByItsTurnIsRolledBackByTheNextCoordinator()
      throws Exception {
    succeed("table create raced --family m,age=1d");
    String hold = succeed("table hold raced --no-wait").out().strip();
    succeed("table alter raced --family m,age=91d --no-wait");
    String late = succeed("table alter raced --family m,age=2d --no-wait").out().strip();
    LocalCluster cluster = LocalCluster.open(folder());
    cluster.refresh();
    cluster.kill(cluster.layout().withRole(Role.COORDINATOR));
    succeed("cluster up");

    succeed("op cancel " + hold);
    fail("op wait " + late, "older than 2 days (they are now kept for 91 days)");
    assertThat(succeed("table list").out()).contains("m,age=91d");
  }

  @Test
  default void aQueuedAlterationDoesNotUndoTheOneBeforeIt() {
    succeed("table create altered --family kept,age=30s");
    String hold = succeed("table hold altered --no-wait").out().strip();
    succeed("table alter altered --family kept,age=9d --no-wait");
    String last = succeed("table alter altered --family kept,versions=5 --no-wait").out().strip();

    succeed("op cancel " + hold);
    succeed("op wait " + last);
    assertThat(succeed("table list").out()).contains("kept,versions=5,age=9d");
  }

  @Test
  default void aQueuedOperationSaysWhatItWaitsForAndGoesOnWhenThatIsCancelled() throws IOException {
    succeed("table create held --family m");
    String hold = succeed("table hold held --no-wait").out().strip();
    String split = succeed("shard split held k --no-wait --token once").out().strip();
    assertThat(succeed("shard split held k --no-wait --token once").out().strip()).isEqualTo(split);
    assertThat(succeed("op show " + split).out()).contains("queued", "held by operation " + hold);
    fail("shard split held z --deadline 100ms", "rolled back");

    succeed("op cancel " + hold);
    succeed("op wait " + split);
    fail("op wait " + hold, "rolled back");
    fail("op cancel " + split, "past the point");
    assertThat(succeed("op list --json").json().findValuesAsText("state"))
        .contains("completed", "rolled_back");
  }

  @Test
  default void aServerIsDrainedAndTheBalancerIsSwitchedOffAndOn() throws IOException {
    succeed("table create drained --family m --shards 6");
    succeed("server drain server-1");
    assertThat(shards("drained").findValuesAsText("server")).doesNotContain("server-1");
    assertThat(succeed("status").out()).containsPattern("server-1 .* live, drained");
    assertThat(succeed("op list").out()).contains("cluster (drain)");
    fail("shard move drained 0 server-1", "is drained");
    fail("server drain nobody", "no live server");
    succeed("server undrain server-1");
    succeed("shard move drained 0 server-1");

    succeed("auto off balance");
    assertThat(succeed("auto status --json").json().findValuesAsText("on"))
        .containsExactly("false", "true", "true");
    fail("auto off everything", "none of");
    succeed("auto on balance");
  }
}
