package io.refloat.cli.run;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.TypedFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/**
 * A TOML file that stands for options of {@code refloat run}. It has a section for each role and
 * one named {@code all}, and a key is an option without its dashes. So there is no second list of
 * settings to keep in step with the options.
 */
final class ConfigFile {
  private static final String EVERY_ROLE = "all";
  private static final Set<String> NOT_SETTINGS =
      Set.of("config", "check", "help", "json", "cluster");

  private final Path path;
  private final Map<String, CommandSpec> roles;
  private final JsonNode sections;

  /** Checks the keys of every section, so that a mistake shows on the first node that starts. */
  ConfigFile(Path path, Map<String, CommandSpec> roles) {
    this.path = path;
    this.roles = roles;
    this.sections = parse(path);
    sections.forEachEntry(this::checkSection);
  }

  /** The words that stand for each option of {@code role} that the file sets, by option. */
  Map<String, List<String>> optionsFor(String role) {
    var options = new LinkedHashMap<String, List<String>>();
    for (String section : List.of(EVERY_ROLE, role)) {
      for (var setting : sections.path(section).properties()) {
        String option = "--" + setting.getKey();
        if (Stream.ofNullable(roles.get(role)).anyMatch(it -> it.findOption(option) != null)) {
          options.put(option, wordsFor(option, setting.getValue()));
        }
      }
    }
    return options;
  }

  private static List<String> wordsFor(String option, JsonNode value) {
    Stream<JsonNode> values = value.isArray() ? value.valueStream() : Stream.of(value);
    return values.map(each -> option + "=" + each.asText()).toList();
  }

  private void checkSection(String name, JsonNode section) {
    CommandSpec role = roles.get(name);
    if (!section.isObject() || (role == null && !name.equals(EVERY_ROLE))) {
      var known = new ArrayList<>(roles.keySet());
      known.addFirst(EVERY_ROLE);
      throw mistake("'" + name + "' is not a section; every key belongs in one of " + known);
    }
    Collection<CommandSpec> readers = role == null ? roles.values() : List.of(role);
    section.forEachEntry((key, value) -> checkSetting(name, key, value, readers));
  }

  private void checkSetting(
      String section, String key, JsonNode value, Collection<CommandSpec> readers) {
    OptionSpec option =
        readers.stream()
            .flatMap(reader -> reader.options().stream())
            .filter(it -> it.longestName().equals("--" + key) && !NOT_SETTINGS.contains(key))
            .findAny()
            .orElseThrow(() -> mistake("[" + section + "] has the unknown key '" + key + "'"));
    boolean fits =
        value.isArray()
            ? option.isMultiValue() && value.valueStream().allMatch(JsonNode::isValueNode)
            : value.isValueNode() && value.isBoolean() == option.typeInfo().isBoolean();
    if (!fits) {
      throw mistake("[%s] cannot have %s as its '%s'".formatted(section, value, key));
    }
  }

  private static JsonNode parse(Path path) {
    List<String> lines = TypedFiles.parse(path, line -> line);
    try {
      return new TomlMapper().readTree(String.join("\n", lines));
    } catch (JacksonException e) {
      int number = e.getLocation() == null ? 0 : e.getLocation().getLineNr();
      throw new CommandFailure(
          number < 1 || number > lines.size()
              ? path + ": " + e.getOriginalMessage()
              : "%s, line %d: %s, at or before: %.200s"
                  .formatted(path, number, e.getOriginalMessage(), lines.get(number - 1)),
          e);
    }
  }

  private CommandFailure mistake(String what) {
    return new CommandFailure(path + ": " + what);
  }
}
