package io.refloat.fuzz;

import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What {@code ./dev fuzz} runs: Jazzer's entry points, and the chores around a campaign. */
public final class Campaign {
  private static @Nullable FuzzTarget target;

  private Campaign() {}

  public static void fuzzerInitialize(String[] arguments) {
    target = FuzzTargets.named(arguments[0]).create();
  }

  public static void fuzzerTestOneInput(byte[] input) throws Exception {
    FuzzTargets.decodeInBoundedMemory(Objects.requireNonNull(target), input);
  }

  /** {@code list}, {@code unpack NAME FOLDER} or {@code keep NAME FOLDER}, from the root. */
  public static void main(String[] arguments) throws Exception {
    var corpus = new Corpus(Path.of("testing", "fuzz", "corpus"));
    switch (arguments[0]) {
      case "unpack" -> corpus.unpack(FuzzTargets.named(arguments[1]), Path.of(arguments[2]));
      case "keep" -> corpus.keepSample(FuzzTargets.named(arguments[1]), Path.of(arguments[2]));
      default -> Stream.of(FuzzTargets.values()).forEach(it -> System.out.println(it.label()));
    }
  }
}
