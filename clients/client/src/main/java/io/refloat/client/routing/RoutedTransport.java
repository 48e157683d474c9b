package io.refloat.client.routing;

import io.refloat.environment.Environment;
import io.refloat.protocol.RemoteCaller;
import io.refloat.protocol.RowTransport;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns reads and writes into a {@link Router}'s requests, which may share a {@link TablePin}. */
record RoutedTransport(
    Router router,
    Environment environment,
    Map<Long, KnownFamilies> families,
    @Nullable TablePin pin,
    boolean isAwaited)
    implements RowTransport {
  /** Work that is part of other work shares its pin. */
  @Override
  public RowTransport pinned(long tableId) {
    return pin != null && tableId == 0
        ? this
        : new RoutedTransport(
            router, environment, families, new TablePin(tableId, families), isAwaited);
  }

  @Override
  public Optional<Pin> settledPin() {
    return pin == null ? Optional.empty() : pin.settled();
  }

  @Override
  public RowTransport resuming(Pin begun) {
    return new RoutedTransport(
        router, environment, families, new TablePin(begun, families), isAwaited);
  }

  @Override
  public void needOnly(Predicate<String> needed) {
    if (pin != null) {
      pin.needOnly(needed);
    }
  }

  @Override
  public RowTransport awaited() {
    return new RoutedTransport(router, environment, families, pin, true);
  }

  @Override
  public List<CompletableFuture<Outcome>> write(String table, List<Change> changes) {
    List<Request> requests = Request.writes(table, pin, changes);
    router.submit(marked(requests));
    return Request.outcomesOf(requests);
  }

  @Override
  public List<CompletableFuture<Outcome>> write(
      String table, List<Change> changes, CompletableFuture<?> abandoned, RemoteCaller caller) {
    List<Request> requests = Request.writes(table, pin, changes);
    requests.forEach(request -> request.caller = caller);
    router.submit(marked(requests), abandoned);
    return Request.outcomesOf(requests);
  }

  @Override
  public CompletableFuture<Got> get(String table, Get get) {
    return getAll(table, List.of(get)).get(0);
  }

  @Override
  public long maxOutstandingBytes() {
    return router.maxOutstandingBytes;
  }

  @Override
  public List<CompletableFuture<Got>> getAll(String table, List<Get> gets) {
    var requests = new ArrayList<Request>(gets.size());
    gets.forEach(get -> requests.add(new Request(RequestKind.GET, table, pin, get.getRow(), get)));
    router.submit(marked(requests));
    return requests.stream().map(Request::<Got>answer).toList();
  }

  @Override
  public CompletableFuture<ScanReply> scan(String table, ScanRequest scan) {
    return scansWithOneTimeout(table).send(scan);
  }

  @Override
  public Scans scansWithOneTimeout(String table) {
    long now = environment.nanos();
    return scan -> submit(Request.scan(table, pin, scan, now));
  }

  @Override
  public <T> T await(Future<T> answer)
      throws InterruptedException, ExecutionException, TimeoutException {
    return environment.awaitUnlessLost(answer, router.timeout);
  }

  private CompletableFuture<ScanReply> submit(Request request) {
    CompletableFuture<ScanReply> page = request.answer(); // first, since the request lets go of it
    router.submit(marked(List.of(request)));
    return page;
  }

  private List<Request> marked(List<Request> requests) {
    for (Request request : requests) {
      request.awaited = isAwaited;
    }
    return requests;
  }
}
