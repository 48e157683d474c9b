package io.refloat.localcluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A node's JVM options, made fit for a short trial beside the running node, whose logs and ports
 * the trial must leave alone. A log goes to another file in the same folder, until this is closed.
 * An agent is not started, but its file must be there.
 */
final class TrialOptions implements AutoCloseable {
  private static final Pattern LOG_FILE =
      Pattern.compile(
          "(-Xloggc:|-Xlog:[^:]*:(?:file=)?+)(?!std(?:out|err)\\b|#)(\"[^\"]+\"|[^:]+)(.*)");
  private static final Pattern AGENT_FILE = Pattern.compile("-(?:javaagent|agentpath):([^=]*).*");
  private static final Pattern MAY_OPEN_A_PORT =
      Pattern.compile("(-agentlib:jdwp|-Xrunjdwp|-Dcom\\.sun\\.management\\.).*");

  private final List<String> options = new ArrayList<>();
  private final List<Path> logs = new ArrayList<>();

  /** Relative paths are taken from {@code home}, where the node runs. */
  TrialOptions(List<String> ofNode, Path home) throws IOException {
    for (String option : ofNode) {
      Matcher log = LOG_FILE.matcher(option);
      Matcher agent = AGENT_FILE.matcher(option);
      if (log.matches()) {
        Path file =
            home.resolve(log.group(2).replace("\"", "")).resolveSibling("refloat-trial.log");
        logs.add(file);
        options.add(log.group(1) + '"' + file + '"' + log.group(3));
      } else if (agent.matches()) {
        if (!Files.isRegularFile(home.resolve(agent.group(1)))) {
          throw new IOException(option + " names no file, so the old options stay");
        }
      } else if (!MAY_OPEN_A_PORT.matcher(option).matches()) {
        options.add(option);
      }
    }
  }

  List<String> words() {
    return options;
  }

  @Override
  public void close() throws IOException {
    for (Path log : logs) {
      Files.deleteIfExists(log);
    }
  }
}
