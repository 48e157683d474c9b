package io.refloat.comparison.hbase;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The folder of the servers' output, from which the times of events are read. */
record ServerLogs(Path folder) {
  File fileOf(String process) {
    return folder.resolve(process + ".log").toFile();
  }

  /** When the master noticed each dead server. */
  List<Long> expirations() throws IOException {
    return times("master", "Processing expiration of");
  }

  /**
   * The sorted times of the lines that contain the text, in the logs whose names have the prefix.
   */
  List<Long> times(String prefix, String text) throws IOException {
    List<Long> times = new ArrayList<>();
    for (File log : folder.toFile().listFiles((parent, name) -> name.startsWith(prefix))) {
      try (Stream<String> lines = Files.lines(log.toPath(), StandardCharsets.ISO_8859_1)) {
        lines
            .filter(line -> line.contains(text) && line.startsWith("Z INFO", 23))
            .forEach(line -> times.add(Instant.parse(line.substring(0, 24)).toEpochMilli()));
      }
    }
    Collections.sort(times);
    return times;
  }
}
