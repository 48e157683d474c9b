package io.refloat.protocol.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.protocol.access.AccessRules;
import io.refloat.protocol.access.Denial;
import io.refloat.protocol.access.Grant;
import io.refloat.protocol.access.Level;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RightsTest {
  private final Denials denials = new Denials(Environment.system());

  @ParameterizedTest
  @CsvSource({
    "a.*, a.t, true",
    "a.*, a., true",
    "a.*, a, false",
    "a.*, axt, false",
    "a.*, A.t, false",
    "a.t, a.t, true",
    "a.t, a.t2, false",
    "*, t, true",
    "*, *, true",
    "a*, *, false"
  })
  void aPatternIsANameOrTheBeginningOfOne(String pattern, String table, boolean matches) {
    Rights rights = rightsOf("a", granting(pattern));

    assertThat(rights.check(Level.READ, table)).isEqualTo(matches);
    assertThat(rights.check(Level.WRITE, table)).isEqualTo(matches);
    assertThat(rights.check(Level.OWN, table)).isFalse();
    assertThat(rightsOf("b", granting(pattern)).check(Level.READ, table)).isFalse();
  }

  @Test
  void aCallerThatAsksForEndlessTablesCrowdsOutNoOther() {
    Rights noisy = rightsOf("a", granting("none"));
    IntStream.range(0, 5_000).forEach(i -> noisy.check(Level.READ, "t" + i));
    rightsOf("b", Grants.NONE).check(Level.WRITE, "quiet");

    assertThat(denials.list()).hasSize(Denials.MOST_TABLES_PER_CALLER + 2);
    assertThat(denials.list().stream().mapToLong(Denial::getRequests).sum()).isEqualTo(5_001);

    denials.forgetGranted(granting("t*"));
    assertThat(denials.list()).map(Denial::getTable).containsExactly("quiet");
  }

  private Rights rightsOf(String name, Grants grants) {
    return Rights.of(
        Optional.of(new CertificateHolder(name, AccessRole.READ_WRITE)), () -> grants, denials);
  }

  private static Grants granting(String pattern) {
    var grant = Grant.newBuilder().setCaller("a").setLevel(Level.WRITE).setPattern(pattern);
    return new Grants(AccessRules.newBuilder().setEnforced(true).addGrants(grant).build());
  }
}
