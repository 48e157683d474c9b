package io.refloat.localcluster;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What chosen nodes are started with, after the defaults and so overriding them. Immutable. */
public final class Tuning {
  public static final Tuning DEFAULTS = new Tuning(List.of(), List.of(), Map.of(), Map.of());

  /** The optimising compiler, which deployed nodes have and a crowded local cluster's lack. */
  public static final Tuning FOR_BENCHMARKS =
      DEFAULTS.withJvmOptions(_ -> true, "-XX:TieredStopAtLevel=4");

  private final List<Rule> jvmOptions;
  private final List<Rule> arguments;
  private final Map<String, String> environment;
  private final Map<Node, Path> launchers;

  private Tuning(
      List<Rule> jvmOptions,
      List<Rule> arguments,
      Map<String, String> environment,
      Map<Node, Path> launchers) {
    this.launchers = launchers;
    this.jvmOptions = jvmOptions;
    this.arguments = arguments;
    this.environment = environment;
  }

  /** Adds options for the JVM, such as {@code -Xmx6g}. */
  public Tuning withJvmOptions(Predicate<Node> chosen, String... options) {
    return new Tuning(
        plus(jvmOptions, new Rule(chosen, List.of(options))), arguments, environment, launchers);
  }

  /** Adds arguments for {@code refloat run ROLE}. */
  public Tuning withArguments(Predicate<Node> chosen, String... words) {
    return new Tuning(
        jvmOptions, plus(arguments, new Rule(chosen, List.of(words))), environment, launchers);
  }

  /** Sets the variables that every node gets on top of this process's own. */
  public Tuning withEnvironment(Map<String, String> variables) {
    return new Tuning(jvmOptions, arguments, Map.copyOf(variables), launchers);
  }

  /** Has these nodes run another build, each by the path of that build's {@code refloat}. */
  public Tuning withLaunchers(Map<Node, Path> byNode) {
    return new Tuning(jvmOptions, arguments, environment, Map.copyOf(byNode));
  }

  Optional<Path> launcherOf(Node node) {
    return Optional.ofNullable(launchers.get(node));
  }

  Map<String, String> environment() {
    return environment;
  }

  List<String> jvmOptionsOf(Node node) {
    return wordsFor(node, jvmOptions);
  }

  List<String> argumentsOf(Node node) {
    return wordsFor(node, arguments);
  }

  private static List<Rule> plus(List<Rule> rules, Rule last) {
    return Stream.concat(rules.stream(), Stream.of(last)).toList();
  }

  private static List<String> wordsFor(Node node, List<Rule> rules) {
    return rules.stream()
        .filter(rule -> rule.chosen().test(node))
        .flatMap(rule -> rule.words().stream())
        .toList();
  }

  private record Rule(Predicate<Node> chosen, List<String> words) {}
}
