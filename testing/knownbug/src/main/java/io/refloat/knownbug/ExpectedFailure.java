package io.refloat.knownbug;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Turns around the verdict on a test's body. A failure in its set-up is still a failure. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> body, ReflectiveInvocationContext<Method> test, ExtensionContext context)
      throws Throwable {
    KnownBug bug = test.getExecutable().getAnnotation(KnownBug.class);
    String id = bug.id();
    try {
      body.proceed();
    } catch (TestAbortedException notRun) {
      throw notRun;
    } catch (AssertionError | Exception failure) {
      if (!failure.toString().replaceAll("\\s+", " ").contains(bug.failsWith())) {
        throw new AssertionError(
            "The known bug " + id + " fails with '" + bug.failsWith() + "', but this is " + failure,
            failure);
      }
      System.out.println("The known bug " + id + " still shows: " + failure);
      return;
    }
    throw new AssertionError(
        "The known bug "
            + id
            + " no longer shows. If it is cured, take away its mark, and bring"
            + " its page in the journal and docs/known-issues.md up to date.");
  }
}
