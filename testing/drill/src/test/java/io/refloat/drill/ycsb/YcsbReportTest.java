package io.refloat.drill.ycsb;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class YcsbReportTest {
  private static final String READS = "[READ], Operations, 9\n[READ], Return=OK, 9\n";

  @Test
  void aRunWhoseReadsWereAllVerifiedHasNoProblems() {
    assertThat(problemsOf(READS + "[VERIFY], Return=OK, 9")).isEmpty();
  }

  @Test
  void aWrongValueAFailedCallAnUncheckedReadAndAnEmptyRunAreProblems() {
    assertThat(problemsOf(READS + "[VERIFY], Return=OK, 8\n[VERIFY], Return=UNEXPECTED_STATE, 1"))
        .contains("VERIFY Return=UNEXPECTED_STATE, 1 times");
    assertThat(problemsOf(READS + "[VERIFY], Return=OK, 9\n[UPDATE], Return=ERROR_TIMED_OUT, 2"))
        .containsExactly("UPDATE Return=ERROR_TIMED_OUT, 2 times");
    assertThat(problemsOf(READS)).containsExactly("of 9 reads, 0 were verified");
    assertThat(problemsOf("Exception in thread main")).containsExactly("YCSB reported no calls");
  }

  private static List<String> problemsOf(String output) {
    return new YcsbReport(output.lines().toList()).problems();
  }
}
