package io.refloat.drill.load;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.Promise;
import io.refloat.drill.history.RowKeys;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Violation;
import io.refloat.drill.members.Roster;
import io.refloat.drill.members.Stragglers;
import io.refloat.drill.members.Team;
import io.refloat.protocol.Address;
import io.refloat.simulation.Links;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three members, each on a machine of its own, put load on the toy store. */
class TeamLoadTest {
  static final int MEMBERS = 3;

  private static final String WELL = "it ended well";
  private static final int SHARDS = 6;
  private static final int ROWS_EACH = 300;
  private static final List<Address> ADDRESSES =
      IntStream.range(0, MEMBERS).mapToObj(it -> new Address("member-" + it, 1)).toList();

  /** The last keys come first, so that members scan what others wrote. */
  private static final List<Shares> SHARES =
      RowRange.ALL.cut(MEMBERS).reversed().stream()
          .map(range -> Skew.LOG_NORMAL.over(range.cut(2), new SplittableRandom(1)))
          .toList();

  private record Member(
      Simulation simulation, SimulatedNode node, Team team, RefloatClient client, Load load) {
    void fill() throws InterruptedException {
      assertThat(load.fill(SHARES, ROWS_EACH, 100, Writers.BATCHED)).isEqualTo(MEMBERS * ROWS_EACH);
    }

    void fillAndSendFor(int seconds) throws InterruptedException {
      fill();
      load.startTraffic();
      node.sleep(ofSeconds(seconds));
    }
  }

  private interface Script {
    void run(Member member) throws InterruptedException;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aRightStorePassesThoughOneMemberIsCutOffFromItForAWhile(long seed) {
    run(
        seed,
        null,
        it -> {
          it.fillAndSendFor(5);
          if (it.team.member() == 1) {
            it.simulation.links().cut("toy", it.node.host());
            it.node.sleep(ofSeconds(8));
            it.simulation.links().heal();
          }
          it.team.meet("healed");
          it.node.sleep(ofSeconds(2));
          LoadReport report = it.load.verify();

          assertThat(report.violations()).isEmpty();
          assertThat(report.acknowledgedWrites()).isGreaterThan(2 * it.load.acknowledgedWrites());
          long unknown = report.latencies(call -> call.outcome() == Call.Outcome.UNKNOWN).count();
          assertThat(unknown > 0).isEqualTo(it.team.member() == 1);
        });
  }

  @ParameterizedTest
  @EnumSource(
      names = {"LOSES_A_PUT", "DOUBLES_A_PUT", "DOUBLES_AN_INCREMENT", "HIDES_A_RIVALS_PUT"})
  void aPlantedFlawIsReportedByEveryMember(Flaw flaw) {
    run(
        1,
        flaw,
        it -> {
          it.fillAndSendFor(flaw == Flaw.HIDES_A_RIVALS_PUT ? 40 : 3);
          assertThat(it.load.verify().violations())
              .extracting(Violation::promise)
              .contains(flaw.caughtBy)
              .doesNotContain(Promise.DECIDED);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, MEMBERS * ROWS_EACH / 2, MEMBERS * ROWS_EACH - 1})
  void oneLostBulkRowIsFoundWhoeverWroteIt(int number) {
    long row = new Fill(0, SHARES, ROWS_EACH).row(number);
    run(
        1,
        null,
        it -> {
          it.fill();
          if (it.team.isFirst()) {
            it.client.table("load").write(RowChange.of(RowFormat.key(row)).deleteRow());
          }
          assertThat(it.load.verify().violations())
              .singleElement()
              .asString()
              .contains("left out 1 acknowledged bulk rows", RowKeys.text(row));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsThatASlowMemberLeavesMustStayAbsent(boolean oneAppears) {
    run(
        1,
        null,
        it -> {
          var stragglers = new Stragglers(it.team);
          BooleanSupplier enough =
              () -> {
                if (it.team.member() == 1 && !stragglers.getAsBoolean()) {
                  crawl(it.node);
                }
                return stragglers.getAsBoolean();
              };
          List<Long> rows = Collections.nCopies(MEMBERS, (long) ROWS_EACH);
          long written = it.load.fill(SHARES, rows, 100, new Writers(1, 10), enough);
          assertThat(written).isBetween(2L * ROWS_EACH, 2L * ROWS_EACH + ROWS_EACH / 2);

          if (oneAppears && it.team.isFirst()) {
            var fill = new Fill(0, SHARES, ROWS_EACH);
            long row = fill.row(fill.partOf(1, MEMBERS).numberAtTurn(ROWS_EACH - 1));
            RowFormat format = it.load.ledger().format.withRowBytes(100);
            it.client.table("load").write(format.put(row, BulkRows.numberFor(row)));
          }
          assertThat(it.load.verify().violations())
              .extracting(Violation::summary)
              .isEqualTo(
                  oneAppears
                      ? List.of("a scan gave a bulk row whose write was refused")
                      : List.of());
        });
  }

  @Test
  void aSlowMemberIsLeftFewOfTheSharedTasks() {
    var done = new ConcurrentSkipListMap<Integer, Integer>();
    run(
        1,
        null,
        it ->
            it.team.share(
                "tasks",
                2,
                60,
                task -> {
                  it.node.sleep(ofMillis(it.team.member() == 1 ? 5_000 : 100));
                  assertThat(done.put(task, it.team.member())).isNull();
                }));
    assertThat(done).hasSize(60);
    assertThat(Collections.frequency(done.values(), 1)).isEqualTo(2);
  }

  private static void crawl(SimulatedNode node) {
    try {
      node.sleep(ofSeconds(1));
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOSES_A_PUT")
  @NullSource
  void aClockKnownToWorseThanFiveMillisecondsFailsButBlamesNoRow(@Nullable Flaw flaw) {
    run(
        1,
        flaw,
        links -> links.delay(ADDRESSES.get(1).host(), ofMillis(12)),
        it -> {
          it.fillAndSendFor(3);
          if (it.team.member() == 1) {
            assertThat(it.team.clockError()).isGreaterThan(ofMillis(5));
          }
          List<Promise> broken =
              flaw == null ? List.of(Promise.DECIDED) : List.of(Promise.DECIDED, flaw.caughtBy);
          assertThat(it.load.verify().violations().stream().map(Violation::promise).distinct())
              .containsExactlyInAnyOrderElementsOf(broken);
        });
  }

  @Test
  void membersMayFillWhileTheirTrafficScansTheSameRows() {
    run(
        1,
        null,
        it -> {
          it.load.startTraffic();
          for (int round = 0; round < 10; round++) {
            it.node.sleep(ofMillis(200L * it.team.member()));
            it.fill();
          }
          assertThat(it.load.verify().violations()).isEmpty();
        });
  }

  @Test
  void anOfferedLoadIsSharedAndItsLatenciesAreAdded() {
    // The plan has one read to two writes.
    run(
        1,
        null,
        it -> assertThat(it.load.offer(900, ofSeconds(2)).count()).isBetween(2_500L, 3_000L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void theOthersFailWhenAMemberDies(int dying) {
    run(
        1,
        null,
        it -> {
          it.fillAndSendFor(1);
          if (it.team.member() == dying) {
            it.simulation.driver().after(ofSeconds(0), it.node::kill);
            it.node.sleep(ofSeconds(1));
          }
          it.load.verify();
        },
        "member " + dying,
        "has been silent");
  }

  @Test
  void aMemberThatFailsStopsTheOthersWithItsReasonWhateverTheyAreDoing() {
    run(
        1,
        null,
        it -> {
          if (it.team.member() == 1) {
            throw new IllegalStateException("no room for the history");
          }
          it.node.sleep(ofSeconds(1_000));
        },
        "no room for the history");
  }

  @Test
  void membersThatWouldFillOtherRowsFailBeforeTheyWrite() {
    run(
        1,
        null,
        it -> it.load.fill(SHARES, ROWS_EACH + it.team.member(), 100, Writers.BATCHED),
        "members differ on the rows of a fill");
  }

  /**
   * Each member that stays alive must fail with all the words of {@code failure}, or succeed if
   * none.
   */
  private static void run(long seed, @Nullable Flaw flaw, Script script, String... failure) {
    run(seed, flaw, _ -> {}, script, failure);
  }

  private static void run(
      long seed, @Nullable Flaw flaw, Consumer<Links> network, Script script, String... failure) {
    List<String> words = List.of(failure);
    Simulation.run(
        seed,
        simulation -> {
          network.accept(simulation.links());
          ToyStore.start(simulation.node("toy"), flaw);
          var endings = new ArrayList<CompletableFuture<String>>();
          for (int member = 0; member < MEMBERS; member++) {
            endings.add(start(simulation, seed, member, script));
          }
          int alive = words.contains("has been silent") ? MEMBERS - 1 : MEMBERS;
          simulation.await(
              "the members have ended",
              ofSeconds(100),
              () -> endings.stream().filter(CompletableFuture::isDone).count() >= alive);
          assertThat(endings.stream().filter(CompletableFuture::isDone).map(it -> it.join()))
              .allSatisfy(
                  ending -> assertThat(ending).contains(words.isEmpty() ? List.of(WELL) : words));
        });
  }

  private static CompletableFuture<String> start(
      Simulation simulation, long seed, int member, Script script) {
    SimulatedNode node = simulation.node(ADDRESSES.get(member).host());
    ClientOptions options = ClientOptions.DEFAULT.withTimeout(ofSeconds(5));
    LoadPlan plan = LoadPlan.of(seed, SHARDS, 600).withWritesPerRead(2);
    Team.Script<String> part =
        team -> {
          try (var client =
                  RefloatClient.connect(
                      List.of(ToyStore.COORDINATOR), options, node.network(), node);
              Load load = join(node, client, plan, team)) {
            script.run(new Member(simulation, node, team, client, load));
            return WELL;
          }
        };
    var ending = new CompletableFuture<String>();
    node.start(
        "member",
        () -> {
          try {
            ending.complete(
                Team.convene(node, node.network(), new Roster(ADDRESSES, member, false), part));
          } catch (Exception | AssertionError e) {
            ending.complete(e.toString());
          }
        });
    return ending;
  }

  private static Load join(SimulatedNode node, RefloatClient client, LoadPlan plan, Team team)
      throws InterruptedException {
    if (team.isFirst()) {
      Load.createTable(client.admin(), plan);
    }
    team.meet("the table");
    return Load.join(node, new DrillClock(node), List.of(client), plan, team);
  }
}
