package io.refloat.cli.drill;

import io.refloat.cli.frame.CommandProvider;
import java.util.List;

/** Adds {@code demo}, {@code drill} and {@code bench}. */
public final class DrillCommandProvider implements CommandProvider {
  @Override
  public List<Class<?>> commands() {
    return List.of(DemoCommand.class, DrillCommand.class, BenchCommand.class);
  }
}
