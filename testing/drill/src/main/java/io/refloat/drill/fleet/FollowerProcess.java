package io.refloat.drill.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.refloat.localcluster.Jvm;
import io.refloat.localcluster.LocalCluster;
import io.refloat.protocol.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.slf4j.helpers.NOP_FallbackServiceProvider;

/**
 * The {@link Followers}, in a process of their own: on the stand-ins' threads they would hold up
 * heartbeats, and the coordinator would get the blame. It answers each line of its input with one
 * number, and ends when its input does.
 */
public final class FollowerProcess implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Path log;
  private final Process process;
  private final Writer questions;
  private final BufferedReader answers;

  private enum Question {
    READY,
    START,
    CATCH_UP,
    HEIRS_KNOWN,
    COUNT_MISLED
  }

  /** Returns when they are ready to {@link #start}. */
  FollowerProcess(LocalCluster cluster, int followers, Collection<String> tables)
      throws IOException {
    List<String> command = Jvm.command(cluster.folder().resolve("followers.options"));
    // Nothing but answers may come on its standard output.
    command.add("-Dslf4j.provider=" + NOP_FallbackServiceProvider.class.getName());
    command.addAll(
        List.of(
            FollowerProcess.class.getName(),
            Integer.toString(followers),
            String.join(",", tables)));
    cluster.layout().coordinators().forEach(address -> command.add(address.toString()));
    log = cluster.logs().resolve("followers.log");
    process = new ProcessBuilder(command).redirectError(log.toFile()).start();
    questions = process.outputWriter(UTF_8);
    answers = process.inputReader(UTF_8);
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
    process.destroyForcibly().onExit().join();
  }

  private long ask(Question question) throws IOException {
    return ask(question, List.of());
  }

  private long ask(Question question, List<Long> numbers) throws IOException {
    questions.append(question.name());
    for (long number : numbers) {
      questions.append(' ').append(Long.toString(number));
    }
    questions.append('\n').flush();
    String answer = answers.readLine();
    if (answer == null) {
      throw new IOException("the followers' process has ended: see " + log);
    }
    return Long.parseLong(answer);
  }

  /** Takes the number of followers, the tables, and the coordinators' addresses. */
  public static void main(String[] arguments) throws Exception {
    List<Address> coordinators = Stream.of(arguments).skip(2).map(Address::parse).toList();
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try (var followers =
        new Followers(
            Integer.parseInt(arguments[0]),
            coordinators,
            Splitter.on(',').splitToList(arguments[1]))) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        List<String> words = Splitter.on(' ').splitToList(line);
        List<Long> numbers = words.stream().skip(1).map(Long::valueOf).toList();
        System.out.println(answer(Question.valueOf(words.getFirst()), numbers, followers));
      }
    }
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
