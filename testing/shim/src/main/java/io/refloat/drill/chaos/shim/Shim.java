package io.refloat.drill.chaos.shim;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The compiled library. A process that loads it needs {@link Controls} in its working folder. */
public record Shim(Path library) {
  private static final List<String> SOURCES =
      List.of("control.h", "control.c", "clock.c", "disk.c", "links.c");
  private static final String COMPILE =
      "gcc -O2 -shared -fPIC -pthread -o shim.so control.c clock.c disk.c -ldl";

  /** Compiles it in {@code folder}, or throws with the reason why this machine cannot. */
  public static Shim build(Path folder) throws IOException, InterruptedException {
    return build(folder, "links.c");
  }

  /** One that loses no packets, and so leaves alone the addresses that connections come from. */
  public static Shim buildWithoutLinks(Path folder) throws IOException, InterruptedException {
    return build(folder, "");
  }

  private static Shim build(Path folder, String links) throws IOException, InterruptedException {
    if (!System.getProperty("os.name").equals("Linux")) {
      throw new IOException("it needs Linux");
    }
    Files.createDirectories(folder);
    for (String source : SOURCES) {
      Files.write(
          folder.resolve(source), Resources.toByteArray(Resources.getResource(Shim.class, source)));
    }
    Process gcc =
        new ProcessBuilder((COMPILE + " " + links).split(" "))
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    String complaints = new String(gcc.getInputStream().readAllBytes(), UTF_8);
    if (gcc.waitFor() != 0) {
      throw new IOException("gcc failed: " + complaints.strip());
    }
    return new Shim(folder.resolve("shim.so").toAbsolutePath());
  }

  /** The variables that have a process load it. */
  public Map<String, String> environment() {
    return Map.of("LD_PRELOAD", library.toString());
  }
}
