package io.refloat.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A headless Chromium, driven through ChromeDriver by the few WebDriver commands that we need. Both
 * are taken from PATH. The name {@link #FOREIGN_HOST} leads to loopback, and no other resolves.
 */
final class Browser implements AutoCloseable {
  static final String FOREIGN_HOST = "attacker.test";

  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Pattern LISTENING = Pattern.compile("successfully on port (\\d+)");
  private static final ObjectMapper JSON = new ObjectMapper();

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Process driver;
  private String session;

  /** It keeps all its files in {@code home}, and has whatever certificates were put there. */
  Browser(Path home) throws IOException {
    Path log = Files.createDirectories(home).resolve("chromedriver.log");
    var command = new ProcessBuilder(onPath("chromedriver"), "--port=0");
    command.environment().put("HOME", home.toString());
    driver = command.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    String port =
        await()
            .atMost(PATIENCE)
            .until(
                () -> LISTENING.matcher(Files.readString(log)).results().findAny(),
                Optional::isPresent)
            .orElseThrow()
            .group(1);
    session = "http://127.0.0.1:" + port + "/session";
    try {
      session +=
          "/" + post("", Map.of("capabilities", capabilities(home))).get("sessionId").asText();
    } catch (RuntimeException e) {
      end();
      throw e;
    }
  }

  /**
   * Does what a person would do in the browser's settings, with what {@code certs browser} said.
   */
  static void importCertificate(Path home, JsonNode packed)
      throws IOException, InterruptedException {
    String store = "sql:" + Files.createDirectories(home.resolve(".pki/nssdb"));
    runProgram("certutil", "-d", store, "-N", "--empty-password");
    runProgram(
        "certutil",
        "-d",
        store,
        "-A",
        "-n",
        "ca",
        "-t",
        "C,,",
        "-i",
        packed.get("authority").asText());
    runProgram(
        "pk12util",
        "-d",
        store,
        "-i",
        packed.get("file").asText(),
        "-W",
        packed.get("password").asText());
  }

  void open(String url) {
    post("/url", Map.of("url", url));
  }

  /** Runs the body of a function in the page, and waits for its result if that is a promise. */
  JsonNode run(String script, Object... arguments) {
    return post("/execute/sync", Map.of("script", script, "args", arguments));
  }

  /** What a person can read in all the elements that match. */
  String text(String selector) {
    String script =
        "return [...document.querySelectorAll(arguments[0])].map(it => it.innerText).join('\\n')";
    return run(script, selector).asText();
  }

  void awaitText(String selector, String... parts) {
    await()
        .atMost(PATIENCE)
        .ignoreException(IllegalStateException.class) // while it moves to another page
        .untilAsserted(() -> assertThat(text(selector)).as(() -> text("body")).contains(parts));
  }

  /** Gives the page this many pixels across, which a window cannot go down to. 0 undoes it. */
  void emulateWidth(int pixels) {
    var metrics = Map.of("width", pixels, "height", 0, "deviceScaleFactor", 0, "mobile", false);
    post(
        "/goog/cdp/execute",
        Map.of("cmd", "Emulation.setDeviceMetricsOverride", "params", metrics));
  }

  void click(String selector) {
    post(element(selector) + "/click", Map.of());
  }

  void type(String selector, String text) {
    post(element(selector) + "/value", Map.of("text", text));
  }

  String titleOfFirstFrame() {
    post("/frame", Map.of("id", 0));
    String title = run("return document.title").asText();
    post("/frame/parent", Map.of());
    return title;
  }

  /** What the page has thrown, and what its security policy has refused, since the last call. */
  List<String> errors() {
    return post("/se/log", Map.of("type", "browser"))
        .valueStream()
        .filter(entry -> !entry.path("source").asText().equals("network"))
        .map(entry -> entry.get("message").asText())
        .toList();
  }

  /** Into target/screenshots, for a person to look at. */
  void screenshot(String name) throws IOException {
    String png = send(HttpRequest.newBuilder(URI.create(session + "/screenshot"))).asText();
    Path folder = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(folder.resolve(name + ".png"), Base64.getDecoder().decode(png));
  }

  @Override
  public void close() {
    try {
      send(HttpRequest.newBuilder(URI.create(session)).DELETE());
    } finally {
      end();
    }
  }

  private void end() {
    List<ProcessHandle> all =
        Stream.concat(driver.descendants(), Stream.of(driver.toHandle())).toList();
    all.forEach(ProcessHandle::destroyForcibly);
    driver.onExit().join();
    http.close();
  }

  private static Map<String, ?> capabilities(Path home) {
    var options =
        new ArrayList<>(
            List.of(
                "--headless",
                "--window-size=1360,1060",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--no-proxy-server",
                "--host-resolver-rules=MAP "
                    + FOREIGN_HOST
                    + " 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + home.resolve("profile")));
    if (System.getProperty("user.name").equals("root")) {
      options.add("--no-sandbox"); // or it refuses to start
    }
    // In place of the dialog that asks which certificate to show.
    var anyCertificate =
        Map.of("https://*,*", Map.of("setting", Map.of("filters", List.of(Map.of()))));
    var preferences =
        Map.of("profile.content_settings.exceptions.auto_select_certificate", anyCertificate);
    return Map.of(
        "alwaysMatch",
        Map.of(
            "goog:chromeOptions",
                Map.of("binary", onPath("chromium"), "args", options, "prefs", preferences),
            "goog:loggingPrefs", Map.of("browser", "SEVERE"),
            "timeouts", Map.of("implicit", PATIENCE.toMillis())));
  }

  private String element(String selector) {
    JsonNode found = post("/element", Map.of("using", "css selector", "value", selector));
    return "/element/" + found.elements().next().asText();
  }

  private JsonNode post(String path, Object body) {
    var json = HttpRequest.BodyPublishers.ofString(JSON.valueToTree(body).toString());
    return send(HttpRequest.newBuilder(URI.create(session + path)).POST(json));
  }

  private JsonNode send(HttpRequest.Builder request) {
    HttpResponse<String> response =
        http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    if (response.statusCode() != 200) {
      throw new IllegalStateException(response.body());
    }
    try {
      return JSON.readTree(response.body()).get("value");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void runProgram(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    List<String> said = process.inputReader().lines().toList();
    assertThat(process.waitFor()).as("%s said %s", command[0], said).isZero();
  }

  private static String onPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> Path.of(folder, program))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException(program + " is not on PATH; ./dev test installs it"))
        .toString();
  }
}
