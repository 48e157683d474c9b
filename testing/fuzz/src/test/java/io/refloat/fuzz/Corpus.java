package io.refloat.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The inputs that are kept for each target, one to a line in Base64. {@code NAME.txt} has a sample
 * of what campaigns reached, and {@code NAME.findings.txt} the inputs that once broke the decoder.
 */
record Corpus(Path folder) {
  private static final int MOST_BYTES_OF_A_SAMPLE = 12 << 10;

  /** The seeds, and all that was kept. */
  List<byte[]> of(FuzzTargets target) throws Exception {
    var inputs = new ArrayList<>(target.create().seeds());
    inputs.addAll(linesOf(folder.resolve(target.label() + ".txt")));
    inputs.addAll(linesOf(folder.resolve(target.label() + ".findings.txt")));
    return inputs;
  }

  /** Writes a file for each input, as the fuzzer wants them. */
  void unpack(FuzzTargets target, Path into) throws Exception {
    Files.createDirectories(into);
    List<byte[]> inputs = of(target);
    for (int index = 0; index < inputs.size(); index++) {
      Files.write(into.resolve("kept-" + index), inputs.get(index));
    }
  }

  /** Replaces the sample by inputs of all sizes from the fuzzer's folder. */
  void keepSample(FuzzTargets target, Path from) throws IOException {
    var inputs = new ArrayList<byte[]>();
    try (Stream<Path> files = Files.list(from)) {
      for (Path file : files.sorted().toList()) {
        inputs.add(Files.readAllBytes(file));
      }
    }
    inputs.sort(Comparator.comparingInt(input -> input.length));
    int bytes = inputs.stream().mapToInt(input -> input.length).sum();
    int step = Math.max(Math.ceilDiv(bytes, MOST_BYTES_OF_A_SAMPLE), 1);
    var lines = new ArrayList<String>();
    for (int index = 0; index < inputs.size(); index += step) {
      lines.add(Base64.getEncoder().encodeToString(inputs.get(index)));
    }
    Files.write(folder.resolve(target.label() + ".txt"), lines);
  }

  private static List<byte[]> linesOf(Path file) throws IOException {
    return Files.exists(file)
        ? Files.readAllLines(file).stream().map(Base64.getDecoder()::decode).toList()
        : List.of();
  }
}
