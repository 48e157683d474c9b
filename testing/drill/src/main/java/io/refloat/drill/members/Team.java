package io.refloat.drill.members;

import io.refloat.drill.history.History;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.history.Recorder;
import io.refloat.drill.history.Workers;
import io.refloat.environment.Environment;
import io.refloat.protocol.Network;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The members that run a drill, as one of them sees it. Every member makes the same calls in the
 * same order, from one thread. Values travel as JSON, so they are plain records.
 */
public interface Team {
  /** A member's part in a drill. */
  interface Script<T> {
    T run(Team team) throws Exception;
  }

  /** Works out a value. */
  interface Source<T> {
    T get() throws InterruptedException;
  }

  static Team alone(Environment environment) {
    return new Alone(environment);
  }

  /**
   * Waits for the other members, and runs {@code script} on this thread. If any member fails or
   * goes silent, all the others are interrupted, and fail with its reason.
   */
  static <T> T convene(Environment environment, Network network, Roster roster, Script<T> script)
      throws Exception {
    if (roster.addresses().size() < 2) {
      return script.run(alone(environment));
    }
    try (var meeting = new Meeting(environment, network, roster)) {
      return meeting.run(script);
    }
  }

  int size();

  /** This member's number, from 0. */
  int member();

  /** The first member's clock, as far as it is known here. For any thread; it may step back. */
  long nanos();

  /** The most by which {@link #nanos} can have been wrong so far. */
  Duration clockError();

  /** Waits until every member has come here, and gives all that they brought, in their order. */
  <T> List<T> gather(String topic, Class<T> type, List<T> own) throws InterruptedException;

  /**
   * Ends each member's recording, and gives their histories as one. It is read from the members,
   * who must therefore meet once more when they have done with it.
   *
   * @param error of this member's clock, while the order of its calls mattered
   */
  History pool(Recorder recorder, Duration error) throws InterruptedException;

  /** How many others are at the meeting to which this member has yet to come. For any thread. */
  default int waiting() {
    return 0;
  }

  /** For whom this member waits at a meeting, if it does. For any thread. */
  default Optional<String> awaited() {
    return Optional.empty();
  }

  /**
   * Has the team do tasks 0 to {@code tasks - 1}, each once. A member takes the next whenever one
   * of its threads is free, so a slow one does few. Returns when all have been done.
   */
  void share(String topic, int threads, int tasks, Workers.Task task) throws InterruptedException;

  default boolean isFirst() {
    return member() == 0;
  }

  /** Waits until every member has come here. */
  default void meet(String topic) throws InterruptedException {
    gather(topic, String.class, List.of());
  }

  /** What the first member works out, for everybody. */
  default <T> T fromFirst(String topic, Class<T> type, Source<T> source)
      throws InterruptedException {
    return gather(topic, type, isFirst() ? List.of(source.get()) : List.of()).getFirst();
  }

  default long sum(String topic, long own) throws InterruptedException {
    return gather(topic, Long.class, List.of(own)).stream().mapToLong(Long::longValue).sum();
  }

  default long max(String topic, long own) throws InterruptedException {
    return Collections.max(gather(topic, Long.class, List.of(own)));
  }

  /** Adds up the members' first latencies, their second, and so on. Each brings as many. */
  default List<Latencies> sum(String topic, List<Latencies> own) throws InterruptedException {
    List<Latencies.Packed> all =
        gather(topic, Latencies.Packed.class, own.stream().map(Latencies::pack).toList());
    List<Latencies> sums = Stream.generate(Latencies::new).limit(own.size()).toList();
    for (int at = 0; at < all.size(); at++) {
      sums.get(at % sums.size()).addAll(all.get(at));
    }
    return sums;
  }

  /** Fails unless every member says the same. */
  default void agree(String topic, String own) throws InterruptedException {
    List<String> all = gather(topic, String.class, List.of(own));
    for (int other = 1; other < all.size(); other++) {
      if (!all.get(other).equals(all.getFirst())) {
        throw new IllegalStateException(
            "members differ on %s: member 0 has %s, and member %d has %s"
                .formatted(topic, all.getFirst(), other, all.get(other)));
      }
    }
  }
}
