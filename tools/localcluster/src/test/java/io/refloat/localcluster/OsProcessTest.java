package io.refloat.localcluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class OsProcessTest {
  @Test
  void aRunningProcessIsNotStill() {
    assertThat(new OsProcess(ProcessHandle.current()).isStill()).isFalse();
  }

  @Test
  void aDeadNodeIsStillThoughItsIdHasGoneToARunningProcess() throws Exception {
    Process node = new ProcessBuilder("true").start();
    node.waitFor();
    assertThat(new OsProcess(withOurId(node.toHandle())).isStill()).isTrue();
  }

  /** Only root can choose the id that the kernel gives out next. */
  private static ProcessHandle withOurId(ProcessHandle dead) {
    return (ProcessHandle)
        Proxy.newProxyInstance(
            OsProcessTest.class.getClassLoader(),
            new Class<?>[] {ProcessHandle.class},
            (_, method, arguments) ->
                method.invoke(
                    method.getName().equals("pid") ? ProcessHandle.current() : dead, arguments));
  }
}
