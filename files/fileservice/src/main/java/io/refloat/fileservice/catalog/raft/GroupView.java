package io.refloat.fileservice.catalog.raft;

import io.refloat.fileservice.catalog.disk.VoterSet;
import io.refloat.protocol.Address;
import java.util.Optional;

/** What one member knows of its group, which is all that the catalog needs of one that follows. */
public interface GroupView {
  /** Fails with {@code UNAVAILABLE} until the member has joined. */
  long term();

  /** Whom it takes for the leader, perhaps itself. Fails as {@link #term} does. */
  Optional<Address> leader();

  /** 0 until it has applied the catalog's first era. Fails as {@link #term} does. */
  int catalogId();

  /** Why its last attempt to join failed, unless it has joined since. */
  Optional<String> obstacle();

  VoterSet roster();

  /** If that is its leader and does not answer, it stands for election early. Never blocks. */
  void suspect(Address leader);
}
