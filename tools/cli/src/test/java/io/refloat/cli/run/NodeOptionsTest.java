package io.refloat.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.cli.Invocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeOptionsTest {
  private static final String SOUND =
      """
      [all]
      name = "n1"
      rack = "r1"
      listen = "127.0.0.1:7401"
      catalog = ["127.0.0.1:7401", "b:7100"]
      coordinators = ["a:7300"]
      data-dir = "/data"
      """;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"server", "coordinator", "file-node", "catalog"})
  void oneFileServesEveryRoleWithTheKeysThatItHas(String role) throws IOException {
    assertThat(check(role, SOUND + "[server]\ngather-ms = 10\nlease-ms = 10\n").err()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          [server]\\nlease = 10            | [server] has the unknown key 'lease'
          [catalog]\\ngather-ms = 10        | [catalog] has the unknown key 'gather-ms'
          silense-ms = 10                  | [all] has the unknown key 'silense-ms'
          check = true                     | [all] has the unknown key 'check'
          [servers]\\ngather-ms = 10        | 'servers' is not a section
          [server]\\ngather-ms = [1, 2]     | cannot have [1,2] as its 'gather-ms'
          [server]\\ninsecure = 1          | cannot have 1 as its 'insecure'
          [server]\\ngather-ms = 'soon'     | '--gather-ms': 'soon' is not a long
          [server]\\ngather-ms = -1        | writes gather
          rack = 'again'                   | Duplicate key
          [server                          | refloat.toml, line
          """)
  void aMistakeAnywhereInTheFileStopsTheNodeAndIsNamed(String more, String complaint)
      throws IOException {
    Invocation check = check("server", SOUND + more.replace("\\n", "\n"));

    assertThat(check.exitCode()).isNotZero();
    assertThat(check.err()).contains(complaint).hasLineCount(1);
  }

  @ParameterizedTest
  @CsvSource({
    "catalog, --snapshot-every=0",
    "catalog, --advertise=stranger:7100",
    "coordinator, --snapshot-every=-1",
    "coordinator, --short-tail-kb=-1"
  })
  void whatWouldStopANodeFailsItsCheck(String role, String option) throws IOException {
    assertThat(check(role, SOUND, option).exitCode()).isEqualTo(1);
  }

  @Test
  void aFileAsWindowsSavesItIsReadAndWhatCannotBeSeenIsShown() throws IOException {
    String saved = Character.toString(0xFEFF) + SOUND.replace("\n", "\r\n");

    assertThat(check("server", saved).err()).isEmpty();
    assertThat(check("server", saved + "gather-ms =" + Character.toString(0xA0) + "1\r\n").err())
        .contains("line 8", "gather-ms =<U+00A0>1");
  }

  @Test
  void aRolesSectionOverridesAllAndTheCommandLineOverridesBoth() throws IOException {
    String file = SOUND + "[server]\nrack = 'no spaces'\n";

    assertThat(check("server", file).err()).contains("not 'no spaces'");
    assertThat(check("server", file, "--rack", "r2").err()).isEmpty();
  }

  @Test
  void listeningBeyondLoopbackNeedsTlsOrTheWordInsecure() throws IOException {
    String open = SOUND + "[server]\nlisten = '0.0.0.0:7401'\nadvertise = 'a:7401'\n";
    Invocation.inProcess("certs", "init", "--dir=" + folder);

    assertThat(check("server", open).err()).contains("--tls-dir", "--insecure");
    assertThat(check("server", open + "insecure = false").err()).contains("--insecure");
    assertThat(check("server", open + "insecure = true").err()).isEmpty();
    assertThat(check("server", open + "tls-dir = '" + folder + "/node'").err()).isEmpty();
    assertThat(check("server", open, "--tls-dir=" + folder + "/admin").err())
        .contains("only a node may listen");
  }

  @ParameterizedTest
  @ValueSource(strings = {"server", "coordinator", "file-node", "catalog"})
  void theShippedExampleIsValid(String role) throws IOException {
    Invocation.inProcess("certs", "init", "--dir=" + folder);
    String example = Files.readString(Path.of("../../deploy/refloat.toml"));

    Invocation check = check(role, example, "--name=n", "--tls-dir=" + folder + "/node");

    assertThat(check.err()).isEmpty();
  }

  private Invocation check(String role, String file, String... more) throws IOException {
    Path path = Files.writeString(folder.resolve("refloat.toml"), file);
    var words = new ArrayList<>(List.of("run", role, "--check", "--config", path.toString()));
    words.addAll(List.of(more));
    return Invocation.inProcess(words.toArray(String[]::new));
  }
}
