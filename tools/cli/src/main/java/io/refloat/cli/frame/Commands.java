package io.refloat.cli.frame;

import io.refloat.localcluster.StorageKind;
import io.refloat.protocol.Address;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.TypeConversionException;

/** A tree of commands, which all get the same options, style of help and way of failing. */
public final class Commands {
  static final int FAILED = 1;
  private static final int MISUSED = 2;

  /** What Java makes of any byte that it cannot decode, so that different keys would become one. */
  private static final char UNDECODABLE = 0xFFFD;

  /** A file of options has sections for other commands, which are checked too. */
  public static final String CONFIG = "--config";

  private final Object root;
  private final List<Class<?>> children;
  private final Output output;

  /** Each of {@code children} is a command, and lists its own in its {@code @Command}. */
  public Commands(Object root, List<Class<?>> children, Output output) {
    this.root = root;
    this.children = children;
    this.output = output;
  }

  /** Runs the command that {@code arguments} name, and returns its exit code. */
  public int execute(String... arguments) {
    for (int i = 0; i < arguments.length; i++) {
      if (arguments[i].indexOf(UNDECODABLE) >= 0) {
        return refuse(
            "argument %d is not valid text; use UTF-8, or \\xNN in a key or in 'refloat import' for any bytes"
                .formatted(i + 1),
            arguments);
      }
    }
    // Describing every command to the parser takes longer than most commands take to run.
    String first = arguments.length == 0 ? "" : arguments[0];
    List<Class<?>> named =
        children.stream()
            .filter(child -> child.getAnnotation(Command.class).name().equals(first))
            .toList();
    if (named.isEmpty()) {
      return parser().execute(arguments);
    }
    return parserFor(List.of(narrowed(named.getFirst(), arguments))).execute(arguments);
  }

  /** A group with only the command that is named in it, unless the others may be needed. */
  private static Object narrowed(Class<?> child, String[] arguments) {
    Command group = child.getAnnotation(Command.class);
    if (arguments.length < 2 || Stream.of(arguments).anyMatch(it -> it.startsWith(CONFIG))) {
      return child;
    }
    for (Class<?> member : group.subcommands()) {
      if (member.getAnnotation(Command.class).name().equals(arguments[1])) {
        return new CommandLine(CommandSpec.create().name(group.name())).addSubcommand(member);
      }
    }
    return child;
  }

  /** The parser, for those that look at the commands rather than run them. */
  public CommandLine parser() {
    return parserFor(children);
  }

  private CommandLine parserFor(List<?> commands) {
    var parser = new CommandLine(root).addMixin(SharedOptions.NAME, new SharedOptions(output));
    commands.forEach(parser::addSubcommand);
    styleHelp(parser);
    return parser
        .registerConverter(Address.class, converter(Address::parse))
        .registerConverter(Path.class, converter(Commands::path))
        .registerConverter(Duration.class, converter(Durations::parse))
        .registerConverter(StorageKind.class, converter(StorageKind::parse))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setPosixClusteredShortOptionsAllowed(false)
        .setExecutionStrategy(Commands::run)
        .setUsageHelpWidth(100)
        .setOut(new PrintWriter(output.helpStream(), true, output.helpStream().charset()))
        .setParameterExceptionHandler(this::misused)
        .setExecutionExceptionHandler((failure, _, _) -> failed(failure));
  }

  /** A key or a value may look like a call for help, which must not pass for a write. */
  private static int run(ParseResult parsed) {
    CommandLine command = parsed.asCommandLineList().getLast();
    if (command.isUsageHelpRequested()
        && !command.getParseResult().matchedPositionals().isEmpty()) {
      throw new ParameterException(
          command, "help takes no arguments; put -- before a key or value that begins with '-'");
    }
    return new RunLast().execute(parsed);
  }

  private static void styleHelp(CommandLine command) {
    CommandSpec spec = command.getCommandSpec();
    spec.usageMessage().footerHeading("%nExample:%n").sortOptions(false).abbreviateSynopsis(true);
    command.getSubcommands().values().forEach(Commands::styleHelp);
  }

  private int misused(ParameterException misuse, String[] arguments) {
    String command = misuse.getCommandLine().getCommandSpec().qualifiedName();
    return refuse(describe(misuse) + " (see '" + command + " --help')", arguments);
  }

  private int refuse(String why, String[] arguments) {
    if (List.of(arguments).contains("--json")) {
      output.useJson();
    }
    output.failure(why, Verdict.INVALID);
    return MISUSED;
  }

  private int failed(Exception failure) {
    LoggerFactory.getLogger(Commands.class).debug("The command failed", failure);
    output.failure(describe(failure), Verdict.of(failure));
    return failure instanceof CommandFailure known ? known.exitCode() : FAILED;
  }

  private static String describe(Throwable failure) {
    Throwable cause = failure.getCause();
    String message = failure.getMessage();
    boolean onlyWraps =
        failure instanceof CompletionException
            || failure instanceof ExecutionException
            || (failure instanceof UncheckedIOException && String.valueOf(cause).equals(message));
    if (onlyWraps && cause != null) {
      return describe(cause);
    }
    // The message of a file system's refusal is often nothing but the path.
    if (message == null || failure instanceof FileSystemException) {
      return failure.toString();
    }
    return message;
  }

  /** A script's unset variable must not stand for the working folder. */
  private static Path path(String text) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException("the path is empty");
    }
    return Path.of(text);
  }

  private static <T> ITypeConverter<T> converter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }
}
