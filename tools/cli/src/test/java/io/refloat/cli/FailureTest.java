package io.refloat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailureTest {
  @TempDir Path folder;

  @Test
  void anUnknownOptionIsOneLineThatPointsToTheHelp() {
    Invocation status = Invocation.inProcess("status", "--colour");

    assertThat(status.exitCode()).isEqualTo(2);
    assertThat(status.out()).isEmpty();
    assertThat(status.err()).hasLineCount(1).contains("--colour", "refloat status --help");
  }

  @Test
  void aMissingClusterIsOneLineThatSaysHowToStartOne() {
    Invocation status = Invocation.inProcess("--cluster", folder.toString(), "status");

    assertThat(status.exitCode()).isEqualTo(1);
    assertThat(status.out()).isEmpty();
    assertThat(status.err()).hasLineCount(1).contains("refloat cluster up");
  }

  @Test
  void withJsonAFailureStillPrintsOneValue() throws IOException {
    Invocation status = Invocation.inProcess("status", "--json", "--cluster", folder.toString());

    assertThat(status.exitCode()).isEqualTo(1);
    assertThat(status.json().get("error").asText()).contains("no cluster");
  }

  @Test
  void aFailureInJsonHasACodeAndSaysWhetherItTookEffect() throws IOException {
    var put =
        Invocation.inProcess("put", "t", "r", "f:q", "v", "--json", "--cluster=" + folder).json();
    var misuse = Invocation.inProcess("put", "--json").json();

    assertThat(put.get("code").asText()).isEqualTo("unavailable");
    assertThat(put.get("effect").asText()).isEqualTo("none");
    assertThat(misuse.get("code").asText()).isEqualTo("invalid");
    assertThat(misuse.get("effect").asText()).isEqualTo("none");
  }

  @Test
  void anArgumentThatCouldNotBeDecodedIsRefused() {
    Invocation put =
        Invocation.inProcess("put", "t", "Ren\uFFFD", "f:q", "v", "--cluster", folder.toString());

    assertThat(put.exitCode()).isEqualTo(2);
    assertThat(put.err()).hasLineCount(1).contains("argument 3", "UTF-8");
  }
}
