package io.refloat.server.hosting;

/** How a command ended. */
sealed interface CommandOutcome {
  CommandOutcome DONE = new Done();

  record Done() implements CommandOutcome {}

  record Failed(String why) implements CommandOutcome {}
}
