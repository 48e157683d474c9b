package io.refloat.fileservice.catalog.client;

import io.grpc.MethodDescriptor;
import io.refloat.protocol.Address;

/**
 * The member to which a client sends its calls: the leader, or a follower that relays them to a
 * leader whom the client cannot reach.
 */
public record LeaderRoute(Address member, boolean relays) {
  /** The name under which a member takes a call to pass on. Under its own, only a leader does. */
  public static <Q, R> MethodDescriptor<Q, R> relayed(MethodDescriptor<Q, R> method) {
    return method.toBuilder().setFullMethodName(method.getFullMethodName() + "Relayed").build();
  }

  /** The same for a call from another member, which goes straight to the leader or nowhere. */
  public static <Q, R> MethodDescriptor<Q, R> relayedAgain(MethodDescriptor<Q, R> method) {
    return method.toBuilder()
        .setFullMethodName(method.getFullMethodName() + "RelayedAgain")
        .build();
  }

  <Q, R> MethodDescriptor<Q, R> nameFor(MethodDescriptor<Q, R> method) {
    return relays ? relayed(method) : method;
  }
}
