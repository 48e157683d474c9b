package io.refloat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.cli.frame.Output;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

class HelpTest {
  private static final Pattern WORD = Pattern.compile("'[^']*'|\\S+");

  @ParameterizedTest
  @MethodSource("commands")
  void everyCommandHasHelpWithAnExampleOfItself(String command) {
    Invocation help = Invocation.inProcess(argumentsOf(command + " --help"));

    assertThat(help.exitCode()).isZero();
    assertThat(help.out()).containsPattern("(?s)Example:\n.*" + command);
  }

  @ParameterizedTest
  @MethodSource("examples")
  void everyExampleIsAValidCommand(String example) {
    assertThat(parser().parseArgs(argumentsOf(example)).errors()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("commands")
  void everyExampleCanBePastedAsItIsPrinted(String command) {
    String help = Invocation.inProcess(argumentsOf(command + " --help")).out();
    String examples = help.substring(help.indexOf("Example:\n")).replace("\\\n", "");

    assertThat(examples.lines().skip(1)).allMatch(line -> line.contains("refloat "));
  }

  static Stream<String> commands() {
    return tree(parser()).map(command -> command.getCommandSpec().qualifiedName());
  }

  static Stream<String> examples() {
    return tree(parser())
        .flatMap(command -> Arrays.stream(command.getCommandSpec().usageMessage().footer()));
  }

  private static Stream<CommandLine> tree(CommandLine command) {
    return Stream.concat(
        Stream.of(command), command.getSubcommands().values().stream().flatMap(HelpTest::tree));
  }

  private static CommandLine parser() {
    return Main.commands(Output.standard()).parser();
  }

  /** The words after "refloat", up to any redirection or comment. */
  private static String[] argumentsOf(String shellLine) {
    return WORD.matcher(shellLine.replace("\\%n", ""))
        .results()
        .map(MatchResult::group)
        .dropWhile(word -> !word.equals("refloat"))
        .skip(1)
        .takeWhile(word -> !List.of("<", ">", "|", "#").contains(word))
        .map(word -> word.replace("'", ""))
        .toArray(String[]::new);
  }
}
