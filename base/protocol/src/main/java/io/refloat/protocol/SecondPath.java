package io.refloat.protocol;

import io.grpc.Channel;

/** A further way to a peer, for calls that must not share the first one's connection. */
public interface SecondPath {
  Channel channel();

  /** Something has come from the peer that the channel does not see. */
  void noteHeard();

  /** Says that the calls that were made so far are no reason to watch it. */
  void disregard();

  /** False while it cannot connect. It then goes on trying, as if it were being called. */
  boolean isUsable();

  void close();
}
