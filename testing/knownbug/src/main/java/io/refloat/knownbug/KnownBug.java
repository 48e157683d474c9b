package io.refloat.knownbug;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a {@code @Test} that shows a bug which is still open. The test runs, and passes as long as
 * its body fails in the way that it names. Once the body passes the test fails, so that whoever
 * cured the bug takes away this mark and the bug's line in docs/known-issues.md.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's id, as on its page in the journal. */
  String id();

  /**
   * A part of the failure's class and message, with one space for each run of white space. Any
   * other failure fails the test, so that a test which is merely broken cannot pass for the bug.
   */
  String failsWith();
}
