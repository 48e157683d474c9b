package io.refloat.environment;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Switches for one experiment, which a benchmark changes while the cluster runs. */
public final class X {
  private static volatile Map<String, Integer> values = Map.of();

  static {
    var thread = new Thread(X::follow);
    thread.setDaemon(true);
    if (System.getenv("X") != null) {
      thread.start();
    }
  }

  private static void follow() {
    while (true) {
      try {
        Thread.sleep(200);
        var next = new HashMap<String, Integer>();
        for (String it : Files.readString(Path.of(System.getenv("X"))).split(",")) {
          if (it.contains("=")) {
            next.put(it.split("=")[0], Integer.parseInt(it.split("=")[1]));
          }
        }
        values = next;
      } catch (Exception e) {
        values = Map.of();
      }
    }
  }

  public static int get(String name, int otherwise) {
    Integer value = values.get(name);
    return value == null ? otherwise : value;
  }
}
