package io.refloat.drill.fleet;

import io.refloat.drill.WaitTimes;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/** Asks a coordinator each second for all that the console's most costly pages ask for. */
final class ConsoleViewers implements AutoCloseable {
  private static final Duration REFRESH = Duration.ofSeconds(1);

  private final Environment environment = Environment.system();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<String, WaitTimes> waits = new TreeMap<>();
  private final AtomicLong failures = new AtomicLong();
  private volatile boolean closed;

  /** The viewers are spread evenly over each second. */
  ConsoleViewers(int viewers, Address coordinator, String server) {
    String api = "http://" + coordinator.http().orElseThrow() + "/api/";
    List<String> paths =
        List.of("overview", "storage", "operations", "shards?offline=1", "shards?server=" + server);
    for (int i = 0; i < viewers; i++) {
      for (String path : paths) {
        var request = HttpRequest.newBuilder(URI.create(api + path)).build();
        WaitTimes times = waits.computeIfAbsent(path, _ -> new WaitTimes());
        environment.after(REFRESH.multipliedBy(i).dividedBy(viewers), () -> ask(request, times));
      }
    }
  }

  /** By path. */
  Map<String, WaitTimes.Summary> waits() {
    var summaries = new TreeMap<String, WaitTimes.Summary>();
    waits.forEach((path, times) -> summaries.put(path, times.summary()));
    return summaries;
  }

  long failures() {
    return failures.get();
  }

  @Override
  public void close() {
    closed = true;
    http.shutdownNow();
  }

  private void ask(HttpRequest request, WaitTimes times) {
    long start = environment.nanos();
    http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
        .whenComplete(
            (response, failure) -> {
              if (!closed) {
                failures.addAndGet(failure == null && response.statusCode() == 200 ? 0 : 1);
                times.record(environment.since(start));
                environment.after(REFRESH, () -> ask(request, times));
              }
            });
  }
}
