package io.refloat.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.helpers.NOP_FallbackServiceProvider;

/**
 * A JVM of a drill's own beside a cluster's nodes, which answers each line of its input with one
 * line. It is marked like a node, so it goes with a throwaway cluster even while it is paused.
 */
public final class SideProcess implements AutoCloseable {
  private final Path log;
  private final Process process;
  private final OsProcess os;
  private final Writer questions;
  private final BufferedReader answers;

  /** What runs in such a process. */
  public interface Answerer {
    String answer(List<String> words) throws Exception;
  }

  /** Starts {@code main}, which is to call {@link #serve}. */
  public SideProcess(
      LocalCluster cluster,
      String name,
      List<String> jvmOptions,
      Class<?> main,
      List<String> arguments)
      throws IOException {
    List<String> command = Jvm.command(cluster.folder().resolve(name + ".options"));
    command.add(1, ProcessTable.mark(ClusterFolder.at(cluster.folder())) + name);
    command.addAll(jvmOptions);
    // Nothing but answers may come on its standard output.
    command.add("-Dslf4j.provider=" + NOP_FallbackServiceProvider.class.getName());
    command.addAll(List.of("-Xlog:disable", "-Xlog:all=warning:stderr", main.getName()));
    command.addAll(arguments);
    log = cluster.logs().resolve(name + ".log");
    process = new ProcessBuilder(command).redirectError(log.toFile()).start();
    os = new OsProcess(process.toHandle());
    questions = process.outputWriter(UTF_8);
    answers = process.inputReader(UTF_8);
  }

  /** Answers until the input ends or an answer fails, and then ends this process. */
  public static void serve(Answerer answerer) {
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        System.out.println(answerer.answer(Splitter.on(' ').splitToList(line)));
      }
    } catch (Exception e) {
      System.err.println(Throwables.getStackTraceAsString(e));
    } finally {
      Runtime.getRuntime().halt(0);
    }
  }

  /** For one thread at a time. */
  public String ask(Enum<?> question, List<?> words) throws IOException {
    questions.append(question.name());
    for (Object word : words) {
      questions.append(' ').append(word.toString());
    }
    questions.append('\n').flush();
    String answer = answers.readLine();
    if (answer == null) {
      throw new IOException("a process of the drill has ended: see " + log);
    }
    return answer;
  }

  public Duration cpuTime() {
    return os.cpuTime();
  }

  /** Freezes it, and waits for nothing. */
  public void beginPause() {
    os.signal(OsSignal.STOP);
  }

  public void resume() {
    os.signal(OsSignal.CONTINUE);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
