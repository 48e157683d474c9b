package io.refloat.cli;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.cli.frame.Output;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

/** Generates docs/operating/options.md from the commands, and fails if the page differs. */
class OptionsPageTest {
  private static final String INTRODUCTION =
      """
      # The options of a node

      Give these to `refloat run ROLE`, or put them in [a configuration file](configuration.md).
      `machine up` passes them on, as in `--server-option=--gather-ms=0`. A number in brackets is the default.
      This page is generated from the commands' help by `OptionsPageTest`.
      """;

  @Test
  void thePageListsEveryOptionOfEveryRole() throws IOException {
    Path generated = Files.writeString(Path.of("target/options.md"), page()).toAbsolutePath();

    assertThat(Path.of("../../docs/operating/options.md"))
        .as("the options have changed; copy %s to docs/operating", generated)
        .hasSameTextualContentAs(generated);
  }

  private static String page() {
    CommandLine run = Main.commands(Output.standard()).parser().getSubcommands().get("run");
    Map<String, CommandLine> roles = requireNonNull(run).getSubcommands();
    var rolesByRow = new LinkedHashMap<String, List<String>>();
    roles.forEach(
        (role, command) ->
            command.getCommandSpec().options().stream()
                .filter(it -> !it.hidden() && !it.usageHelp() && !it.longestName().equals("--json"))
                .forEach(
                    it -> rolesByRow.computeIfAbsent(row(it), _ -> new ArrayList<>()).add(role)));
    var sections = new LinkedHashMap<String, String>();
    rolesByRow.forEach(
        (row, its) ->
            sections.merge(
                its.size() == roles.size() ? "every role" : String.join(", ", its),
                row,
                String::concat));
    return sections.entrySet().stream()
        .map(
            it ->
                "\n## For %s\n\n| option | meaning |\n|---|---|\n%s"
                    .formatted(it.getKey(), it.getValue()))
        .collect(joining("", INTRODUCTION, ""));
  }

  private static String row(OptionSpec option) {
    String value = option.arity().max() == 0 ? "" : " " + option.paramLabel();
    return "| `%s%s` | %s |\n"
        .formatted(option.longestName(), value, String.join(" ", option.description()));
  }
}
