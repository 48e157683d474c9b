package io.refloat.localcluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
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
        Path file = home.resolve(log.group(2).replace("\"", ""));
        options.add(mayBeInUse(file) ? log.group(1) + standIn(file) + log.group(3) : option);
      } else if (agent.matches()) {
        Path file = home.resolve(agent.group(1));
        if (!(option.startsWith("-javaagent") ? isAgent(file) : Files.isRegularFile(file))) {
          throw new IOException(option + " names no agent, so the old options stay");
        }
      } else if (!MAY_OPEN_A_PORT.matcher(option).matches()) {
        options.add(option);
      }
    }
  }

  /** Anything else is tried as it is: a device takes no harm, and the rest fails. */
  private static boolean mayBeInUse(Path log) {
    return !log.toString().matches("/(proc/|dev/(std|fd/)).*")
        && (!Files.exists(log) || (Files.isRegularFile(log) && Files.isWritable(log)));
  }

  private String standIn(Path log) {
    logs.add(log.resolveSibling("refloat-trial.log"));
    return "\"" + logs.getLast() + "\"";
  }

  private static boolean isAgent(Path file) {
    try (var jar = new JarFile(file.toFile())) {
      Manifest manifest = jar.getManifest();
      return manifest != null && manifest.getMainAttributes().getValue("Premain-Class") != null;
    } catch (IOException e) {
      return false;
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
