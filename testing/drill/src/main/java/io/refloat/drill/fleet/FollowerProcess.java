package io.refloat.drill.fleet;

import com.google.common.base.Splitter;
import io.refloat.localcluster.SideProcess;
import io.refloat.protocol.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/**
 * The {@link Followers}, in a process of their own: on the stand-ins' threads they would hold up
 * heartbeats, and the coordinator would get the blame.
 */
public final class FollowerProcess implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final SideProcess process;

  private enum Question {
    READY,
    START,
    CATCH_UP,
    HEIRS_KNOWN,
    COUNT_MISLED
  }

  /** Returns when they are ready to {@link #start}. */
  FollowerProcess(FleetCluster cluster, int followers, Collection<String> tables)
      throws IOException {
    var arguments = new ArrayList<>(List.of(Integer.toString(followers), String.join(",", tables)));
    cluster.coordinatorAddresses().forEach(address -> arguments.add(address.toString()));
    process =
        new SideProcess(cluster.local, "followers", List.of(), FollowerProcess.class, arguments);
    ask(Question.READY);
  }

  /** All ask for the map at one instant. Returns once each has it. */
  void start() throws IOException {
    ask(Question.START);
  }

  /** Waits until all have the latest map, and says when by the wall clock the last one got it. */
  long catchUp() throws IOException {
    return ask(Question.CATCH_UP);
  }

  /** When the last first had a map in which every shard has a server, and none one of those. */
  long whenAllKnewHeirsOf(List<Long> incarnations) throws IOException {
    return ask(Question.HEIRS_KNOWN, incarnations);
  }

  /** The followers whose map is wrong, and the times that one was sent an older map than it had. */
  long countMisled() throws IOException {
    return ask(Question.COUNT_MISLED);
  }

  @Override
  public void close() {
    process.close();
  }

  private long ask(Question question) throws IOException {
    return ask(question, List.of());
  }

  private long ask(Question question, List<Long> numbers) throws IOException {
    return Long.parseLong(process.ask(question, numbers));
  }

  /** Takes the number of followers, the tables, and the coordinators' addresses. */
  public static void main(String[] arguments) {
    List<Address> coordinators = Stream.of(arguments).skip(2).map(Address::parse).toList();
    var followers =
        new Followers(
            Integer.parseInt(arguments[0]),
            coordinators,
            Splitter.on(',').splitToList(arguments[1]));
    SideProcess.serve(
        words -> {
          List<Long> numbers = words.stream().skip(1).map(Long::valueOf).toList();
          return Long.toString(answer(Question.valueOf(words.getFirst()), numbers, followers));
        });
  }

  private static long answer(Question question, List<Long> numbers, Followers followers)
      throws InterruptedException, TimeoutException {
    return switch (question) {
      case READY -> 0;
      case START -> {
        followers.start(PATIENCE);
        yield 0;
      }
      case CATCH_UP -> {
        followers.catchUp(PATIENCE);
        yield followers.lastNewsMicros();
      }
      case HEIRS_KNOWN -> followers.whenAllKnewHeirsOf(Set.copyOf(numbers));
      case COUNT_MISLED -> followers.countMisled(followers.catchUp(PATIENCE));
    };
  }
}
