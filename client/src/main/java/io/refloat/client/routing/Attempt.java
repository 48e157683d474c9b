package io.refloat.client.routing;

/** One try of a request on one shard. Its fields may be read without the router's lock. */
final class Attempt {
  final Request request;
  final long shardId;
  final long stamp;

  Attempt(Request request, long shardId) {
    this.request = request;
    this.shardId = shardId;
    this.stamp = request.stamp;
  }

  /** Whether the request still waits on this try, rather than on a later one or on nothing. */
  @SuppressWarnings("ReferenceEquality")
  boolean counts() {
    return request.attempt == this;
  }
}
