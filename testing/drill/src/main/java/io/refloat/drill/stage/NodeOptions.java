package io.refloat.drill.stage;

import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import java.util.List;
import java.util.stream.Stream;

/** What a drill's user wants the nodes started with, beyond the shipped settings. */
public record NodeOptions(List<Option> all) {
  public static final NodeOptions NONE = new NodeOptions(List.of());

  /** Who reads an option. */
  public enum Reader {
    /** {@code refloat run ROLE}. */
    COMMAND,
    JVM
  }

  /** One word for every node of a role. */
  public record Option(Role role, Reader reader, String word) {}

  public NodeOptions with(Role role, Reader reader, List<String> words) {
    Stream<Option> more = words.stream().map(word -> new Option(role, reader, word));
    return new NodeOptions(Stream.concat(all.stream(), more).toList());
  }

  /** The drill's own tuning, and then these. */
  public Tuning after(Tuning own) {
    Tuning tuning = own;
    for (Option option : all) {
      tuning =
          switch (option.reader()) {
            case COMMAND -> tuning.withArguments(it -> it.role() == option.role(), option.word());
            case JVM -> tuning.withJvmOptions(it -> it.role() == option.role(), option.word());
          };
    }
    return tuning;
  }

  /** For a drill's result, so that it says what was measured. */
  public List<String> lines() {
    return all.stream().map(option -> option.role().label() + " " + option.word()).toList();
  }
}
