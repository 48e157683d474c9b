package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.delete;
import static io.refloat.shard.fixture.Words.put;
import static io.refloat.shard.fixture.Words.putAt;
import static io.refloat.shard.fixture.Words.show;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.ClusterVersion;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.Condition;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.FormerLimits;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.ResultRow;
import io.refloat.shard.model.Selection;
import io.refloat.storage.memory.Faults;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A later limit on age goes by a slow writer's clock for its own puts, and for no others. */
class MarkedPutsTest {
  private static final long SECOND = 1_000_000;
  private static final long MINUTE = 60 * SECOND;
  private static final long HOUR = 60 * MINUTE;
  private static final long LAG = 2 * HOUR;

  private record Version(String shown, long timestamp, long lag) {}

  private final TestCluster cluster = new TestCluster();
  private final Map<String, List<Version>> model = new TreeMap<>();
  private HostedShard shard = cluster.openEmpty();

  static IntStream seeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachVersionGoesByItsWritersClockAndNoneComesBack(int seed) throws InterruptedException {
    var random = new SplittableRandom(seed);
    for (int i = 0; i < 40; i++) {
      putAny(random, random.nextBoolean() ? LAG : 0, 50);
      rewriteAndCheck(random);
    }
    limitAge(3);
    cluster.moveClock(30 * SECOND);
    for (int i = random.nextInt(1, 16); i > 0; i--) {
      cluster.moveClock(5 * MINUTE);
      long oldest = cluster.wallMicros() - HOUR;
      model.values().forEach(column -> column.removeIf(it -> it.timestamp + it.lag < oldest));
      rewriteAndCheck(random);
    }
    var ended = new FormerLimits(0, 3, cluster.wallMicros() - HOUR);
    cluster.alter(new FamilySpec(1, "f", 3, 0, List.of(ended)), TestCluster.G);
    cluster.moveClock(30 * SECOND);
    for (int i = 0; i < 20; i++) {
      rewriteAndCheck(random);
      putAny(random, random.nextBoolean() ? LAG : 0, 300);
    }
  }

  @Test
  void oneThatIsDeletedAndPutBackKeepsItsMark() {
    long behind = cluster.wallMicros() - LAG;
    write(LAG, null, putAt("f:q", "slow", behind));
    write(
        0,
        new Condition.OnCells(Selection.NEWEST, _ -> true),
        delete("f:q"),
        putAt("f:q", "slow", behind),
        putAt("f:r", "old", behind));
    limitAge(3);

    assertThat(shard.read("row")).containsExactly("f:q=slow");
  }

  @Test
  void oneFromBeforeTheMarksLastsBesideThem() {
    cluster.runAt(ClusterVersion.V9);
    write(LAG, null, putAt("f:a", "v", cluster.wallMicros() - LAG));
    cluster.runAt(ClusterVersion.V10);
    write(LAG, null, putAt("f:b", "v", cluster.wallMicros() - LAG));
    limitAge(3);
    shard = cluster.open(shard.crash());

    assertThat(shard.read("row")).containsExactly("f:a=v", "f:b=v");
  }

  @Test
  void aVersionThatHasExpiredHidesNoPutFromAfterTheTimeWentBack() throws InterruptedException {
    write(LAG, null, putAt("f:slow", "v", cluster.wallMicros() - LAG));
    write(0, null, putAt("f:q", "old", cluster.wallMicros() - 90 * MINUTE));
    limitAge(1);
    assertThat(shard.read("row")).containsExactly("f:slow=v");

    cluster.moveClock(-40 * MINUTE);
    write(0, null, putAt("f:q", "new", cluster.wallMicros() - 55 * MINUTE));
    shard.flush();
    shard.compact();

    assertThat(shard.read("row")).containsExactly("f:q=new", "f:slow=v");
  }

  @Test
  void norOneFromBetweenTwoRaisesOfTheLimit() {
    write(LAG, null, putAt("f:slow", "v", cluster.wallMicros() - LAG));
    write(0, null, putAt("f:q", "old", cluster.wallMicros() - 90 * MINUTE));
    limitAge(1);
    assertThat(shard.read("row")).containsExactly("f:slow=v");

    cluster.moveClock(-40 * MINUTE);
    var first = new FormerLimits(0, 1, cluster.wallMicros() - HOUR);
    cluster.alter(new FamilySpec(1, "f", 1, 0, List.of(first)), TestCluster.G);
    write(0, null, putAt("f:q", "new", cluster.wallMicros() - 55 * MINUTE));
    cluster.alter(
        new FamilySpec(1, "f", 2, 0, List.of(first, new FormerLimits(1, 1, 0))), TestCluster.G);

    assertThat(shard.read("row")).containsExactly("f:q=new", "f:slow=v");
  }

  @Test
  void aSlowConditionSeesOneThatHasBecomeTheNewest() throws InterruptedException {
    long start = cluster.wallMicros();
    write(LAG, null, putAt("f:q", "slow", start - LAG));
    write(0, null, putAt("f:q", "brief", start - HOUR + SECOND));
    IntStream.range(0, 200).forEach(i -> shard.write("row", put("g:" + i, "v".repeat(30_000))));
    limitAge(3);
    ShardRecord record = shard.close();
    cluster.replaceCache(0);
    shard = cluster.open(record);
    write(
        0, null, IntStream.range(0, 200).mapToObj(i -> delete("g:" + i)).toArray(Mutation[]::new));
    cluster
        .storage()
        .inject(
            (_, _) -> {
              cluster.moveClock(2 * SECOND);
              return Faults.Fate.PROMPT;
            });

    List<ResultCell> judged = new ArrayList<>();
    write(0, new Condition.OnCells(Selection.NEWEST, judged::addAll), delete("g:0"));

    assertThat(show(new ResultRow(bytes("row"), judged, false))).containsExactly("f:q=slow");
  }

  private void putAny(RandomGenerator random, long lag, int mostMinutesOld) {
    String column = "f:" + random.nextInt(8);
    String value = Long.toString(cluster.nextId());
    long timestamp =
        cluster.wallMicros()
            - lag
            - random.nextInt(lag == 0 ? 4 * mostMinutesOld : mostMinutesOld) / 5 * (5 * MINUTE);
    write(lag, null, putAt(column, value, timestamp));
    List<Version> versions = model.computeIfAbsent(column, _ -> new ArrayList<>());
    versions.removeIf(it -> it.timestamp == timestamp);
    versions.add(new Version(column + "=" + value, timestamp, lag));
    versions.sort(comparingLong(Version::timestamp).reversed());
    if (versions.size() > 3) {
      versions.removeLast();
    }
  }

  private void rewriteAndCheck(RandomGenerator random) throws InterruptedException {
    switch (random.nextInt(10)) {
      case 0, 1 -> shard.flush();
      case 2 -> shard.compact();
      case 3 -> shard = cluster.open(shard.crash());
      case 4 -> shard = cluster.open(shard.crash(), 1);
      default -> {}
    }
    assertThat(shard.read("row"))
        .isEqualTo(model.values().stream().flatMap(List::stream).map(Version::shown).toList());
  }

  private void limitAge(int versions) {
    cluster.alter(new FamilySpec(1, "f", versions, HOUR), TestCluster.G);
  }

  private void write(long lag, @Nullable Condition condition, Mutation... mutations) {
    Change sent = cluster.change("row", condition, mutations);
    long clock = cluster.wallMicros() - lag;
    CompletableFuture<Outcome> outcome =
        shard
            .shard()
            .write(
                new Change(
                    sent.id(),
                    sent.row(),
                    condition,
                    sent.mutations(),
                    false,
                    sent.pinned(),
                    clock));
    shard.sync();
    assertThat(outcome.join()).isInstanceOf(Outcome.Applied.class);
  }
}
