package io.refloat.procedure.runner;

import static io.refloat.procedure.lab.Script.ask;
import static io.refloat.procedure.lab.Script.begin;
import static io.refloat.procedure.lab.Script.note;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.procedure.Resource;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.lab.Lab;
import io.refloat.procedure.lab.Script;
import io.refloat.procedure.runner.Fleet.Member;
import io.refloat.simulation.Simulation;
import io.refloat.storage.memory.Faults;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three processes are killed, paused and given failing storage while clients talk to any that
 * thinks itself active. Set {@code -Dseeds=N} for a longer search.
 */
class ChaosTest {
  private static final int ROUNDS = 60;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReplyAndEffectBelongsToOneHistoryAndEveryProcedureEnds(long seed) {
    Simulation.run(seed, simulation -> new Storm(simulation).run());
  }

  @Test
  void aSeedRepeatsExactly() {
    Simulation.Script script = simulation -> new Storm(simulation).run();

    assertThat(Simulation.run(7, script)).isEqualTo(Simulation.run(7, script));
  }

  /** What a reply said of the notes: how many there were, and their hash. */
  private record Seen(int notes, int hash) {
    static Seen of(List<String> notes) {
      return new Seen(notes.size(), notes.hashCode());
    }
  }

  private static final class Storm {
    private final Simulation simulation;
    private final RandomGenerator random;
    private final Fleet fleet;
    private final List<Member> members = new ArrayList<>();
    private final List<Seen> replies = new ArrayList<>();
    private final List<String> staleReplies = new ArrayList<>();
    private final List<String> accepted = new ArrayList<>();
    private int requests;
    private int mostSeen;

    Storm(Simulation simulation) {
      this.simulation = simulation;
      this.random = simulation.random();
      this.fleet = new Fleet(simulation, 40);
    }

    void run() throws Exception {
      List.of("a", "b", "c").forEach(name -> members.add(fleet.start(name)));
      for (int round = 0; round < ROUNDS; round++) {
        strike(random.nextInt(members.size()));
        for (int i = random.nextInt(8); i > 0; i--) {
          members.stream().filter(Member::isActive).forEach(this::request);
          fleet.pass(ofMillis(random.nextLong(random.nextBoolean() ? 5 : 800)));
        }
      }
      members.forEach(this::heal);
      fleet.pass(ofSeconds(30));
      assertThat(members).noneMatch(member -> member.runner().stopped().isDone());
      assertThat(members).filteredOn(Member::isActive).hasSize(1);

      members.forEach(member -> member.node().kill());
      Member last = fleet.start("last");
      simulation.await("a fresh process is active", ofSeconds(3), last::isActive);
      assertThat(last.<Integer>transact(t -> t.running() + t.queued())).isZero();
      check(last.notes());
    }

    private void strike(int index) {
      Member member = members.get(index);
      switch (random.nextInt(10)) {
        case 0, 1 -> {
          assertThat(member.runner().stopped()).isNotDone();
          member.node().kill();
          members.set(index, fleet.start(member.node().host()));
        }
        case 2, 3 -> member.node().pause();
        case 4 ->
            member
                .storage()
                .inject(
                    Faults.random(
                        member.node(), ofMillis(random.nextLong(1, 400)), random.nextDouble(0.3)));
        case 5 -> member.runner().takeOverNow();
        default -> heal(member);
      }
    }

    private void heal(Member member) {
      member.node().resume();
      member.storage().inject(Faults.random(member.node(), ofMillis(2), 0));
    }

    private void request(Member member) {
      String name = "p" + requests++;
      boolean submits = random.nextBoolean();
      int seenBefore = mostSeen;
      member
          .runner()
          .engine()
          .transact(t -> submits ? submit(t, name) : Seen.of(t.state().notes()))
          .thenAccept(
              seen -> {
                replies.add(seen);
                mostSeen = Math.max(mostSeen, seen.notes());
                if (seen.notes() < seenBefore) {
                  staleReplies.add(name);
                }
                if (submits) {
                  accepted.add(name);
                }
              });
    }

    private static Seen submit(Transaction<Lab, String, String> transaction, String name) {
      var plan =
          begin()
              .step("enter", note("enter " + name), note("leave " + name))
              .step("ask", ask(name), step -> step.done())
              .commit("leave", note("leave " + name));
      transaction.submit(Script.of(plan, Resource.named("room").exclusive()), name, ofMinutes(10));
      return Seen.of(transaction.state().notes());
    }

    private void check(List<String> notes) {
      assertThat(staleReplies).isEmpty();
      assertThat(replies)
          .allMatch(
              seen ->
                  seen.notes() <= notes.size()
                      && seen.equals(Seen.of(notes.subList(0, seen.notes()))));
      assertThat(accepted).allMatch(name -> notes.contains("enter " + name));
      assertThat(fleet.effects).allMatch(name -> notes.contains("enter " + name));
      List<String> turns = notes.stream().filter(note -> !note.startsWith("did ")).toList();
      assertThat(turns).doesNotHaveDuplicates();
      for (int i = 0; i < turns.size(); i += 2) {
        assertThat(turns.get(i + 1)).isEqualTo(turns.get(i).replace("enter", "leave"));
      }
    }
  }
}
