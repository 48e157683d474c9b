package io.refloat.cli.frame;

import java.util.List;

/** A service by which a module that nodes do not load adds commands. */
public interface CommandProvider {
  /** Each is annotated with {@code @Command}. */
  List<Class<?>> commands();
}
