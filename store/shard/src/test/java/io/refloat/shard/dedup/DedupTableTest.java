package io.refloat.shard.dedup;

import static io.refloat.shard.fixture.Words.APPLIED;
import static io.refloat.shard.fixture.Words.counted;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.knownbug.KnownBug;
import io.refloat.shard.ShardSettings;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.model.Sender;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DedupTableTest {
  private static final long MINUTE = 60_000;

  @ParameterizedTest
  @ValueSource(strings = {"connection", "machine", "certificate", "tokens"})
  void aFloodPushesOutOnlyItsOwnOutcomes(String flood) {
    for (long lead : List.of(0L, 1L << 62)) {
      var memory = new DedupTable(1 << 16);
      long now = 900 * MINUTE;
      var honest = new Sender(-1, flood.equals("connection") ? 1 : -1, -1);
      var first = new ChangeId(1, 5, now, 5, honest);
      assertThat(memory.admits(first, now)).isTrue();
      memory.remember(first, APPLIED);

      for (int i = 2; i < 10_000; i++) {
        Sender sender =
            switch (flood) {
              case "connection" -> new Sender(1, 1, 0);
              case "machine" -> new Sender(i, 1, 0);
              case "certificate" -> new Sender(i, i, 1);
              default -> Sender.UNKNOWN;
            };
        memory.remember(new ChangeId(i, 1, now + i + lead, 0, sender), APPLIED);
      }

      assertThat(memory.horizon()).isGreaterThan(now);
      assertThat(memory.recall(first)).isEqualTo(APPLIED);
      assertThat(memory.recall(new ChangeId(1, 6, now, 5, honest))).isNull();
    }
  }

  @Test
  void outcomesThatTheirClientHasFinishedWithAreNotTakenIn() {
    var older = new DedupTable(1 << 20);
    for (long number = 1; number <= 1_000; number++) {
      older.remember(new ChangeId(1, number, 7, 0), APPLIED);
    }
    var memory = new DedupTable(1 << 20);
    memory.remember(new ChangeId(1, 1_001, 5, 1_000), APPLIED);

    memory.absorb(older.encode());

    assertThat(memory.recall(new ChangeId(1, 1_000, 7, 0))).isEqualTo(APPLIED);
    assertThat(memory.recall(new ChangeId(1, 999, 7, 0))).isInstanceOf(Outcome.Forgotten.class);
  }

  @Test
  void tokensFromAClockThatIsAheadWaitOnceTheyHaveHalfOfTheRoom() {
    var memory = new DedupTable(1 << 20);
    long now = 900 * MINUTE;
    for (long token = 1; token <= 100_000; token++) {
      var id = new ChangeId(token, 1, now + 55_000, 0);
      if (memory.admits(id, now)) {
        memory.remember(id, APPLIED);
      }
    }

    var fresh = new ChangeId(-1, 1, now, 0);
    assertThat(memory.recall(fresh)).isNull();
    assertThat(memory.admits(fresh, now)).isTrue();
    assertThat(memory.admits(new ChangeId(-2, 1, now + 55_000, 0), now + 55_000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void noTokenOrChangeIsTakenForNewWhoeverSendsItAgain(long seed) {
    var random = new SplittableRandom(seed);
    long capacity = 32 << 10;
    var memory = new DedupTable(capacity);
    var decided = new ArrayList<ChangeId>();
    Supplier<Sender> anybody = () -> new Sender(random.nextInt(4), random.nextInt(2), 0);
    for (long now = 1; now < 20_000; now++) {
      long stamp = now + random.nextInt(500);
      var id =
          random.nextInt(20) == 0
              ? new ChangeId(random.nextLong(200), now, stamp, 0, anybody.get())
              : new ChangeId(random.nextLong(200_000), now << 17, stamp, 0);
      if (memory.recall(id) == null && memory.admits(id, now)) {
        memory.remember(id, APPLIED);
        decided.add(id);
      }
      if (random.nextInt(2_000) == 0) {
        byte[] encoded = memory.encode();
        assertThat((long) encoded.length).isLessThanOrEqualTo(capacity);
        memory = random.nextBoolean() ? memory : new DedupTable(capacity);
        memory.absorb(encoded);
      }
      ChangeId old = decided.get(Math.max(0, decided.size() - 1 - random.nextInt(2_000)));
      assertThat(
              memory.recall(
                  new ChangeId(old.client(), old.number(), old.stamp(), 0, anybody.get())))
          .isNotNull();
      assertThat(memory.heapBytes()).isLessThanOrEqualTo(capacity);
    }
    assertThat(decided).hasSizeGreaterThan(10_000);
  }

  @Test
  void aMinuteOfChangesBehindOneStalledRequestFitsAndThenGoes() {
    var memory = new DedupTable(ShardSettings.DEFAULT.retryMemoryBytes());
    long changes = 6_000_000;
    for (long number = 1; number <= changes; number++) {
      memory.remember(new ChangeId(1, number, number / 100, 0), APPLIED);
    }

    assertThat(memory.heapBytes()).isLessThan(3 * changes);
    assertThat(memory.recall(new ChangeId(1, 0, 0, 0))).isNull();
    assertThat(memory.recall(new ChangeId(1, 1, 0, 0))).isEqualTo(APPLIED);
    memory.remember(new ChangeId(1, changes + 1, MINUTE, changes + 1), APPLIED);
    assertThat(memory.heapBytes()).isLessThan(500);
  }

  /** Packs that overlapped would be dropped only all together, and searched all for each change. */
  @Test
  void aBacklogThatArrivesInAnyOrderIsKeptInOrderOfNumber() {
    var numbers = new ArrayList<>(LongStream.range(0, 20_000).boxed().toList());
    Collections.shuffle(numbers, new SplittableRandom(1));
    var memory = new DedupTable(ShardSettings.DEFAULT.retryMemoryBytes());
    for (long number : numbers) {
      assertThat(memory.recall(new ChangeId(1, number, 1, 0))).isNull();
      memory.remember(new ChangeId(1, number, 1, 0), counted(number));
    }

    for (long number : numbers) {
      assertThat(memory.recall(new ChangeId(1, number, 1, 0))).isEqualTo(counted(number));
    }
    long whole = memory.heapBytes();
    assertThat(memory.recall(new ChangeId(1, 18_000, 1, 18_000))).isEqualTo(counted(18_000L));
    assertThat(memory.heapBytes()).isLessThan(whole / 5);
  }

  @Test
  void aQuietClientIsForgottenOnlyWhenTheClockAndOtherStampsAgree() {
    var memory = new DedupTable(1 << 20);
    var quiet = new ChangeId(1, 5, 1000, 5);
    memory.remember(quiet, APPLIED);

    memory.forgetOld(900 * MINUTE);
    assertThat(memory.recall(quiet)).isEqualTo(APPLIED);
    memory.remember(new ChangeId(2, 1, 900 * MINUTE, 0), APPLIED);
    memory.forgetOld(2000);
    assertThat(memory.recall(quiet)).isEqualTo(APPLIED);

    memory.forgetOld(900 * MINUTE);
    assertThat(memory.recall(quiet)).isEqualTo(new Outcome.Forgotten(1000));
    assertThat(memory.recall(new ChangeId(1, 6, 1001, 5))).isNull();
  }

  @Test
  void aClientWhoseClockIsFarBehindIsRememberedForAsLongAsOthers() {
    var memory = new DedupTable(1 << 20);
    memory.remember(new ChangeId(2, 1, 900 * MINUTE, 0), APPLIED);
    var behind = new ChangeId(1, 5, 800 * MINUTE, 5);
    memory.remember(behind, APPLIED);

    memory.remember(new ChangeId(2, 2, 929 * MINUTE, 0), APPLIED);
    memory.forgetOld(929 * MINUTE);
    assertThat(memory.recall(behind)).isEqualTo(APPLIED);

    memory.remember(new ChangeId(2, 3, 931 * MINUTE, 0), APPLIED);
    memory.forgetOld(931 * MINUTE);
    assertThat(memory.recall(behind)).isInstanceOf(Outcome.Forgotten.class);
  }

  /** As when a log is replayed, which does not say who sent what. */
  @Test
  @KnownBug(id = "R3", failsWith = "but was: Forgotten")
  void aWriterWithManyIdsAndHighStampsPushesOutNoOtherClientsOutcome() {
    var memory = new DedupTable(1 << 20);
    var honest = new ChangeId(1, 5, 900 * MINUTE, 5);
    memory.remember(honest, APPLIED);

    for (long client = 2; client < 10_000; client++) {
      memory.remember(new ChangeId(client, 1, 1L << 62, 0), APPLIED);
    }

    assertThat(memory.recall(honest)).isEqualTo(APPLIED);
  }

  /** Each idempotency token is a client of its own, and its start time is its stamp. */
  @Test
  void everyTokenOfALargeBatchWithOneStartTimeIsNew() {
    var memory = new DedupTable(1 << 20);
    for (long token = 1; token <= 40_000; token++) {
      var id = new ChangeId(token, 1, 900 * MINUTE, 0);
      assertThat(memory.recall(id)).isNull();
      memory.remember(id, APPLIED);
    }
  }

  @Test
  void aFreshTokenIsNewAfterManyFromAClockThatIsAhead() {
    var memory = new DedupTable(1 << 20);
    long now = 900 * MINUTE;
    for (long token = 1; token <= 10_000; token++) {
      memory.remember(new ChangeId(token, 1, now++ + 55_000, 0), APPLIED);
    }

    assertThat(memory.recall(new ChangeId(10_001, 1, now, 0))).isNull();
  }

  /** Stamps are wild, numbers come out of order, and the memory is far too small. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aDecidedChangeIsNeverTakenForNew(long seed) {
    var random = new SplittableRandom(seed);
    long capacity = 8 << 10;
    var memory = new DedupTable(capacity);
    List<ChangeId> decided = new ArrayList<>();
    int remembered = 0;
    for (long step = 100; step < 30_000; step++) {
      long client = random.nextInt(4) == 0 ? random.nextLong(40) : 0;
      long finishedBelow = client % 2 == 0 ? 0 : step - random.nextInt(100);
      var id = new ChangeId(client, step ^ 21, step + random.nextInt(500), finishedBelow);
      if (memory.recall(id) == null) {
        memory.remember(id, counted(id.number()));
        decided.add(id);
      }
      if (random.nextInt(500) == 0) {
        byte[] encoded = memory.encode();
        memory = random.nextBoolean() ? memory : new DedupTable(capacity);
        memory.absorb(encoded);
      }
      if (!decided.isEmpty()) {
        ChangeId old = decided.get(Math.max(0, decided.size() - 1 - random.nextInt(3000)));
        Outcome answer = memory.recall(old);
        if (!(answer instanceof Outcome.Forgotten)) {
          assertThat(answer).isEqualTo(counted(old.number()));
          remembered++;
        }
      }
      assertThat(memory.heapBytes()).isLessThanOrEqualTo(capacity);
    }
    assertThat(remembered).isBetween(1000, 29_000);
  }
}
