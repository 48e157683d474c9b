package io.refloat.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CancelReply;
import io.refloat.protocol.admin.CancelRequest;
import io.refloat.protocol.admin.SubmitReply;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.inspection.FindShardsReply;
import io.refloat.protocol.inspection.FindShardsRequest;
import io.refloat.protocol.inspection.InspectionGrpc;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each defence by itself, which a browser cannot show: there the first hides the others. */
class ConsoleTest {
  private static final String OWN_PAGE =
      "Host: db1:8300|Origin: http://db1:8300|X-Refloat-Console: 1";

  private final List<CancelRequest> cancels = new CopyOnWriteArrayList<>();
  private final List<SubmitRequest> submitted = new CopyOnWriteArrayList<>();
  @AutoClose private final Network network = new GrpcNetwork();

  @AutoClose
  private final Network.Listener coordinator =
      network.listen(
          new Address("127.0.0.1", 0),
          new Routes()
              .add(InspectionGrpc.getFindShardsMethod(), ConsoleTest::oneShardACall)
              .add(AdminGrpc.getSubmitMethod(), this::submit)
              .add(
                  AdminGrpc.getCancelMethod(),
                  request ->
                      completedFuture(
                          CancelReply.newBuilder().setAccepted(cancels.add(request)).build())));

  private String active = coordinator.address().toString();

  private final Console console =
      new Console(
          new ConsoleSettings("c1", new Address("db1", 7300), List.of(), Timeouts.DEFAULT),
          () -> active,
          network,
          Environment.system());

  @ParameterizedTest
  @CsvSource({
    "POST, 200, " + OWN_PAGE,
    "GET,  404, " + OWN_PAGE,
    "OPTIONS, 405, " + OWN_PAGE,
    "POST, 403, " + OWN_PAGE + "|Sec-Fetch-Site: same-site",
    "POST, 403, Host: db1:8300|Origin: http://db1:8300",
    "POST, 403, Host: db1:8300|X-Refloat-Console: 1",
    "POST, 403, Host: db1:8300|Origin: null|X-Refloat-Console: 1",
    "POST, 403, Host: db1:8300|Origin: http://db1:8301|X-Refloat-Console: 1",
    "POST, 403, Host: evil:8300|Origin: http://evil:8300|X-Refloat-Console: 1",
  })
  void onlyAPostFromOurOwnPageCancels(String method, int status, String headers) {
    FullHttpResponse response = ask(method, "/api/cancel?id=7", headers);

    assertThat(response.status().code()).isEqualTo(status);
    assertThat(cancels).hasSize(status == 200 ? 1 : 0);
    assertThat(response.headers().names()).noneMatch(name -> name.startsWith("access-control"));
    assertThat(response.headers().get("content-security-policy"))
        .contains("frame-ancestors 'none'");
  }

  @ParameterizedTest
  @CsvSource({
    "db1:8300, 200",
    "localhost:1, 200",
    "10.1.2.3:8300, 200",
    "[::1]:8300, 200",
    "db1.evil:8300, 403",
    "127.0.0.1.evil, 403",
    "evil@db1, 403",
    "[, 403",
    "'', 403"
  })
  void aNameThatAStrangerCouldPointHereIsRefused(String host, int status) {
    assertThat(ask("GET", "/api/viewing", "Host: " + host).status().code()).isEqualTo(status);
  }

  @Test
  void onlyOurOwnPageRestoresAndNoneDeletesForGood() {
    String path = "/api/snapshot?snapshot=s&token=k&purge=true&action=";
    assertThat(ask("POST", path + "restore", "Host: db1:8300").status().code()).isEqualTo(403);
    assertThat(ask("POST", path + "delete", OWN_PAGE).status().code()).isEqualTo(400);
    assertThat(ask("POST", path + "restore", OWN_PAGE).status().code()).isEqualTo(200);
    assertThat(submitted)
        .singleElement()
        .matches(it -> it.getRestoreSnapshot().getName().equals("s") && !it.getPurge());
  }

  @Test
  void aMistypedNameIsNotBlamedOnTheCoordinator() {
    String path = "/api/snapshot?snapshot=a:b&token=k&action=restore";
    assertThat(ask("POST", path, OWN_PAGE).status().code()).isEqualTo(400);
  }

  private CompletableFuture<SubmitReply> submit(SubmitRequest request) {
    if (request.getRestoreSnapshot().getName().equals("a:b")) {
      return CompletableFuture.failedFuture(Status.INVALID_ARGUMENT.asRuntimeException());
    }
    submitted.add(request);
    return completedFuture(SubmitReply.getDefaultInstance());
  }

  @Test
  void aForeignPageMayLinkToTheConsoleButNotMakeItWork() {
    String foreign = "Host: db1|Sec-Fetch-Site: cross-site";

    assertThat(ask("GET", "/", foreign).status().code()).isEqualTo(200);
    assertThat(ask("GET", "/api/shards", foreign).status().code()).isEqualTo(403);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/Console.class",
        "/../console/app.js",
        "//app.js",
        "/%2e%2e/app.js",
        "/<script>.js",
        "/api/<script>",
        "/api/operation?id=<script>",
        "/api/shards?from_key=<script>",
        "/api/shards?order=<script>",
        "/api/shards?table=%zz<script>"
      })
  void aBadPathOrParameterIsRefusedWithoutBeingRepeated(String uri) {
    FullHttpResponse response = ask("GET", uri, "Host: db1");

    assertThat(response.status().code()).isIn(400, 404);
    assertThat(response.content().toString(UTF_8))
        .startsWith("{\"error\":")
        .doesNotContain("script");
  }

  @Test
  void aSearchGoesOnUntilItsPageIsFull() {
    String page = ask("GET", "/api/shards?from_key=00", "Host: db1").content().toString(UTF_8);

    assertThat(page.split("\"quarantined\"", -1)).hasSize(OperationIndex.PAGE + 1);
    assertThat(page).endsWith("\"key\":\"" + "00".repeat(OperationIndex.PAGE + 1) + "\"}}");
  }

  @Test
  void theBusiestShardsAreChosenFromAllThatThereAre() {
    String page =
        ask("GET", "/api/shards?from_key=00&order=requests", "Host: db1").content().toString(UTF_8);

    assertThat(Pattern.compile("\"rank\":(\\d+)").matcher(page).results().map(it -> it.group(1)))
        .hasSize(OperationIndex.PAGE)
        .startsWith("99", "99", "98");
  }

  @Test
  void withNoActiveCoordinatorItSaysSo() {
    active = "";

    FullHttpResponse response = ask("GET", "/api/overview", "Host: db1");

    assertThat(response.status().code()).isEqualTo(503);
    assertThat(response.content().toString(UTF_8)).contains("no coordinator");
  }

  private FullHttpResponse ask(String method, String uri, String headers) {
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.valueOf(method), uri);
    for (String header : headers.split("\\|", -1)) {
      String[] parts = header.split(": ", 2);
      request.headers().set(parts[0], parts[1]);
    }
    return console.answer(request, Optional.empty()).join();
  }

  private static CompletableFuture<FindShardsReply> oneShardACall(FindShardsRequest request) {
    var key = request.getFrom().getKey();
    var reply = FindShardsReply.newBuilder();
    reply.addShardsBuilder().setRank(key.size() % 100);
    if (key.size() < 220) {
      reply.getNextBuilder().setKey(key.concat(key.substring(0, 1)));
    }
    return completedFuture(reply.build());
  }
}
