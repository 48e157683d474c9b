package io.refloat.cli;

import io.refloat.cli.frame.Subcommand;
import java.util.Map;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
    name = "completion",
    description = "Print a script with which bash and zsh complete commands and options.",
    footer = "refloat completion > ~/.local/share/bash-completion/completions/refloat")
final class CompletionCommand extends Subcommand {
  @Override
  protected void run() {
    String script = AutoComplete.bash("refloat", Main.commands(output()).parser());
    output().result(Map.of("script", script), () -> script);
  }
}
