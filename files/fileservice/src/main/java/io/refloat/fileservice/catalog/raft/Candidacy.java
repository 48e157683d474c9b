package io.refloat.fileservice.catalog.raft;

import io.refloat.protocol.Address;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** The voters' {@link VoteNonce}s, as a candidate knows them. Thread-safe. */
final class Candidacy {
  private final Map<Address, Long> latest = new HashMap<>();
  private Map<Address, Long> whenItStood = Map.of();
  private long term;

  synchronized void heard(Address voter, long nonce) {
    latest.put(voter, nonce);
  }

  /**
   * What to show for a real vote. All of a term's nonces are fixed before its first request is
   * sent: one that came later might be from after a vote of this term was cast and forgotten.
   */
  synchronized long nonceFor(Address voter, long inTerm) throws IOException {
    if (inTerm > term) {
      term = inTerm;
      whenItStood = Map.copyOf(latest);
    }
    Long nonce = inTerm == term ? whenItStood.get(voter) : null;
    if (nonce == null) {
      throw new IOException(voter + " had not answered a trial vote when the election began");
    }
    return nonce;
  }
}
