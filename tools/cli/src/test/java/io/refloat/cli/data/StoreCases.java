package io.refloat.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.refloat.cli.Invocation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Some cases of {@link StoreCommandsTest}, which runs them all on one cluster. */
interface StoreCases {
  String MARK = Character.toString(0xFEFF);

  Path folder();

  default String verdictOf(String words) throws IOException {
    var json = Invocation.inProcess((words + " --json --cluster=" + folder()).split(" ")).json();
    return json.get("code").asText() + " " + json.get("effect").asText();
  }

  default JsonNode shards(String table) throws IOException {
    return succeed("shard list " + table + " --json").json();
  }

  default String cellsIn(String export) {
    return export.lines().filter(it -> it.contains("\t")).map(it -> it + "\n").collect(joining());
  }

  default Invocation importInto(String table, String lines) {
    return importInto(table, lines.getBytes(UTF_8));
  }

  default Invocation importInto(String table, byte[] input) {
    InputStream before = System.in;
    System.setIn(new ByteArrayInputStream(input));
    try {
      return refloat("import " + table);
    } finally {
      System.setIn(before);
    }
  }

  default Invocation succeed(String command) {
    Invocation invocation = refloat(command);
    assertThat(invocation.exitCode()).as("%s: %s", command, invocation.err()).isZero();
    return invocation;
  }

  default void fail(String command, String saying) {
    Invocation invocation = refloat(command);
    assertThat(invocation.exitCode()).as(command).isNotZero();
    assertThat(invocation.err()).as(command).hasLineCount(1).contains(saying);
  }

  default Invocation refloat(String command) {
    return Invocation.inProcess(
        Stream.concat(Stream.of(command.split(" ")), Stream.of("--cluster", folder().toString()))
            .toArray(String[]::new));
  }
}
