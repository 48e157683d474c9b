package io.refloat.protocol.security;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.refloat.protocol.access.OnBehalfOf;
import java.util.Objects;
import java.util.Optional;

/** How a node that has seen a caller's certificate, such as a gateway, speaks for that caller. */
public final class Proxies {
  /** What a process says that calls for itself. */
  public static final OnBehalfOf ITSELF = OnBehalfOf.getDefaultInstance();

  private static final String FIELD = "on_behalf_of";

  private Proxies() {}

  public static OnBehalfOf naming(CertificateHolder caller) {
    return OnBehalfOf.newBuilder().setName(caller.name()).setRole(caller.role().label()).build();
  }

  /**
   * For whom the call is made that this thread has just been handed. Only a node is believed, and a
   * role that is unknown here counts as the lowest. Without TLS nobody knows.
   */
  public static Optional<CertificateHolder> caller(OnBehalfOf claim) {
    Optional<CertificateHolder> peer = AccessControl.caller();
    if (claim.getName().isEmpty() && claim.getRole().isEmpty()) {
      return peer;
    }
    AccessRole role = AccessRole.labelled(claim.getRole()).orElse(AccessRole.MONITOR);
    return peer.map(
        it -> it.role() == AccessRole.NODE ? new CertificateHolder(claim.getName(), role) : it);
  }

  /** What a request to the coordinator says of that. */
  public static OnBehalfOf claimIn(Message request) {
    FieldDescriptor field = request.getDescriptorForType().findFieldByName(FIELD);
    return field == null ? ITSELF : (OnBehalfOf) request.getField(field);
  }

  /** Throws if the request has no room for the claim, since it would have the sender's rights. */
  @SuppressWarnings("unchecked") // a message's builder makes another of its kind
  public static <Q> Q withClaim(Q request, OnBehalfOf claim) {
    Message message = (Message) request;
    FieldDescriptor field =
        Objects.requireNonNull(
            message.getDescriptorForType().findFieldByName(FIELD),
            "this call cannot be made on behalf of another");
    return (Q) message.toBuilder().setField(field, claim).build();
  }
}
