package io.refloat.fileservice.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.disk.VoterSet;
import io.refloat.protocol.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeadershipCheckTest {
  private static final Duration NEVER = Duration.ofDays(1);
  private static final List<Address> MEMBERS =
      IntStream.rangeClosed(1, 5).mapToObj(port -> new Address("member", port)).toList();
  private static final Set<Address> FIRST_THREE = Set.copyOf(MEMBERS.subList(0, 3));

  private final Map<Address, CompletableFuture<Boolean>> asked = new ConcurrentHashMap<>();

  @Test
  void nobodyElseIsAskedWhileTheLastMajorityAgrees() {
    CompletableFuture<Set<Address>> majority = poll(FIRST_THREE);
    answer(true, 0, 1);
    assertThat(majority).isNotDone();

    answer(true, 2);
    assertThat(majority).isCompletedWithValue(FIRST_THREE);
    assertThat(asked).containsOnlyKeys(FIRST_THREE);
  }

  @Test
  void oneFailureHasTheRestAskedAtOnce() {
    CompletableFuture<Set<Address>> majority = poll(FIRST_THREE);
    answerOf(2).completeExceptionally(new IOException("refused"));
    answer(true, 0, 3, 4);

    assertThat(majority)
        .isCompletedWithValue(Set.of(MEMBERS.get(0), MEMBERS.get(3), MEMBERS.get(4)));
  }

  @Test
  void aSilentMemberIsNotWaitedFor() {
    var poll =
        new LeadershipCheck(
            VoterSet.of(MEMBERS),
            member ->
                member.equals(MEMBERS.getFirst())
                    ? new CompletableFuture<>()
                    : CompletableFuture.completedFuture(true),
            Environment.system());

    assertThat(poll.run(FIRST_THREE, Duration.ofMillis(1)).join())
        .hasSize(3)
        .doesNotContain(MEMBERS.getFirst());
  }

  @Test
  void aLeaderWhomMostHaveLeftFindsNobody() {
    CompletableFuture<Set<Address>> majority = poll(Set.of());
    answer(true, 0, 1);
    answer(false, 2, 3, 4);

    assertThat(majority).isCompletedWithValue(Set.of());
  }

  private CompletableFuture<Set<Address>> poll(Set<Address> likely) {
    return new LeadershipCheck(
            VoterSet.of(MEMBERS),
            member -> asked.computeIfAbsent(member, _ -> new CompletableFuture<>()),
            Environment.system())
        .run(likely, NEVER);
  }

  private void answer(boolean inTerm, int... members) {
    IntStream.of(members).forEach(member -> answerOf(member).complete(inTerm));
  }

  private CompletableFuture<Boolean> answerOf(int member) {
    return Objects.requireNonNull(asked.get(MEMBERS.get(member)), "it was not asked");
  }
}
