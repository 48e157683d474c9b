package io.refloat.cli.run;

import com.google.common.collect.Maps;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Commands;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Stack;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/**
 * Adds what the {@link ConfigFile} sets, and the command line does not, to the words after {@code
 * refloat run ROLE} before they are parsed. The file's values then pass the same checks as options.
 */
final class ConfigOption implements IParameterPreprocessor {
  static final String NAME = Commands.CONFIG;

  @Override
  @SuppressWarnings("JdkObsolete") // The stack is picocli's, and has the next word on top.
  public boolean preprocess(
      Stack<String> words, CommandSpec run, @Nullable ArgSpec none, Map<String, Object> info) {
    List<String> given = List.copyOf(words.reversed());
    Optional<String> file = fileIn(given);
    if (file.isEmpty() || !run.subcommands().containsKey(given.getFirst())) {
      return false;
    }
    String role = words.pop();
    try {
      var roles = Maps.transformValues(run.subcommands(), CommandLine::getCommandSpec);
      new ConfigFile(Path.of(file.get()), roles)
          .optionsFor(role)
          .forEach(
              (option, settings) -> {
                if (given.stream().noneMatch(it -> (it + "=").startsWith(option + "="))) {
                  words.addAll(settings.reversed());
                }
              });
    } catch (CommandFailure e) {
      throw new ParameterException(run.subcommands().get(role), e.getMessage());
    }
    words.push(role);
    return false;
  }

  private static Optional<String> fileIn(List<String> words) {
    for (int i = 0; i < words.size(); i++) {
      if (words.get(i).startsWith(NAME + "=")) {
        return Optional.of(words.get(i).substring(NAME.length() + 1));
      }
      if (words.get(i).equals(NAME) && i + 1 < words.size()) {
        return Optional.of(words.get(i + 1));
      }
    }
    return Optional.empty();
  }
}
