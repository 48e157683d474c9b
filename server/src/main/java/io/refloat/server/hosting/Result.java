package io.refloat.server.hosting;

/** How a command ended. */
sealed interface Result {
  Result DONE = new Done();

  record Done() implements Result {}

  record Failed(String why) implements Result {}
}
