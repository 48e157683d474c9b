package io.refloat.client.routing;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Requests in order of arrival, any of which can leave by its {@link Place}. Each request joins and
 * leaves two of these under the router's lock, where a linked hash set cost too much.
 */
final class RequestList {
  /** Stands before the first and after the last. */
  private final Place edge = new Place(null);

  /** Where one request stands. */
  static final class Place {
    private final @Nullable Request request;
    private Place before = this;
    private Place after = this;

    private Place(@Nullable Request request) {
      this.request = request;
    }

    /** Does nothing the second time. */
    void leave() {
      before.after = after;
      after.before = before;
      before = this;
      after = this;
    }
  }

  Place add(Request request) {
    var place = new Place(request);
    place.before = edge.before;
    place.after = edge;
    edge.before.after = place;
    edge.before = place;
    return place;
  }

  @Nullable Request first() {
    return edge.after.request;
  }

  List<Request> toList() {
    var requests = new ArrayList<Request>();
    for (Place place = edge.after; place.request != null; place = place.after) {
      requests.add(place.request);
    }
    return requests;
  }
}
