package io.refloat.drill.hostile;

import java.io.IOException;
import java.util.Locale;

/** What each attacker does, over and over. */
public enum Attack {
  LARGE_READS(ExtremeRequests::readLargeRow),
  LARGE_WRITES(ExtremeRequests::writeLargeValues),
  LARGE_CONDITIONS(ExtremeRequests::compareLargeValues),
  MANY_MUTATIONS(ExtremeRequests::writeManyMutations),
  MANY_ITEMS(ExtremeRequests::sendFullBatches),
  WIDE_SELECTIONS(ExtremeRequests::selectManyColumns),
  MANY_CLIENT_IDS(ExtremeRequests::writeAsNewClients),
  HELD_CALLS(ExtremeOperations::holdManyCalls),
  QUEUED_OPERATIONS(ExtremeOperations::queueLargeOperations),
  MANY_SHARDS(ExtremeOperations::createLargestTable),
  RANDOM_FIELDS(MalformedRequests::sendRandomFields),
  DAMAGED_MESSAGES(MalformedRequests::sendDamagedMessages),
  EVERY_METHOD(EveryPort::callEveryMethod),
  RELAY_TARGETS(EveryPort::nameOddTargets),
  MANY_PARTS(MalformedRequests::sendManyParts),
  UNANNOUNCED_SIZES(TransportAbuse::sendUnannounced),
  COMPRESSION_BOMBS(TransportAbuse::sendCompressed),
  UNFINISHED_REQUESTS(TransportAbuse::leaveUnfinished),
  UNREAD_REPLIES(TransportAbuse::leaveUnread),
  UNREAD_STREAMS(TransportAbuse::fillUnreadStreams),
  IDLE_ANNOUNCEMENTS(TransportAbuse::announceAndIdle),
  HANDSHAKES(TransportAbuse::beginHandshakes),
  IDLE_CONNECTIONS(TransportAbuse::connectAndIdle),
  GARBAGE(TransportAbuse::sendGarbage),
  MIXED_EXTREMES(ExtremeRequests::sendAnyExtreme),
  PADDED_CALLS(EveryPort::repeatPaddedCall);

  /** One round of an attack, which takes at most a few seconds. */
  interface Round {
    void run(Attacker attacker) throws IOException, InterruptedException;
  }

  @SuppressWarnings("ImmutableEnumChecker")
  final Round round;

  Attack(Round round) {
    this.round = round;
  }

  /** As it is written on a command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
