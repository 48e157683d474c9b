package io.refloat.client.routing;

import com.google.protobuf.ByteString;
import io.refloat.protocol.Address;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.access.OnBehalfOf;
import io.refloat.protocol.admin.MapPage;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.security.Proxies;

/** Requests and routes for the tests of single parts. */
final class Attempts {
  private Attempts() {}

  static Request request(RequestKind kind, String table, long number) {
    return request(kind, table, Manner.PATIENT, number);
  }

  static Request request(RequestKind kind, String table, Manner manner, long number) {
    var body = kind == RequestKind.WRITE ? Change.getDefaultInstance() : Get.getDefaultInstance();
    var request = new Request(kind, table, null, manner, Proxies.ITSELF, ByteString.EMPTY, body);
    request.number = number;
    return request;
  }

  static Request getFor(String caller, String table) {
    var behalf = OnBehalfOf.newBuilder().setName(caller).build();
    return new Request(
        RequestKind.GET,
        table,
        null,
        Manner.AWAITED,
        behalf,
        ByteString.EMPTY,
        Get.getDefaultInstance());
  }

  static ShardRoute route(long table, long epoch) {
    var page = MapPage.newBuilder();
    page.addShardsBuilder().setShardId(table).setEpoch(epoch);
    return new ShardRoute(
        table, MapPages.read(MapPages.pack(page.build())), 0, new Address("server", 1));
  }

  /** Queues a request that has backed off so often. */
  static Attempt of(Request request, int pauses) {
    RequestState routed = request.state.at(route(1, 1));
    RequestState state = routed.in(routed.phase(), routed.troubles().withPauses(pauses));
    var attempt = new Attempt(request, state, 0);
    request.state = state.queued(attempt);
    return attempt;
  }
}
