package io.refloat.coordinator.state;

import io.refloat.protocol.Address;

/**
 * One incarnation of a storage server.
 *
 * @param joinToken tells a repeated request to join from a new one
 */
public record ServerState(
    IncarnationId incarnation,
    String name,
    String rack,
    Address address,
    long joinToken,
    Stage stage) {

  /** A server only ever goes down this list. */
  public enum Stage {
    /** It may not have created its log or been told the time yet, and so gets no shards. */
    JOINING,
    LIVE,
    DEAD
  }

  public boolean isDead() {
    return stage == Stage.DEAD;
  }

  ServerState in(Stage next) {
    return new ServerState(incarnation, name, rack, address, joinToken, next);
  }

  @Override
  public String toString() {
    return name + " (" + incarnation + ")";
  }
}
