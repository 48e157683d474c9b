package io.refloat.shard;

import io.refloat.shard.expiry.Expiry;

/** Where a read stands among a shard's edits, and the limits that it goes by there. */
interface ReadPoint {
  /**
   * Chooses the counter of the last edit that the read sees. A read that begins again asks anew.
   */
  long choose();

  /** Asked after the choice, so that no edit that the read sees was made under a later schema. */
  Expiry expiry();
}
