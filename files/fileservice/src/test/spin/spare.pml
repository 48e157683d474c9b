/* A spare that is sealed as empty on the word of one copy, which may be old. Before the writer sends
 * anything there, the catalog or all of the spare's keepers but one note that it is entered. A keeper
 * passes its note on to the catalog, and then forgets it. Any other seal is as in segment.pml.
 *
 *   spin -run spare.pml                     finds no error
 *   spin -DASK_ALL_BUT_ONE -run spare.pml   finds one, as does each other mistake in an #ifdef
 */
#define count(of) (of[0] + of[1] + of[2] + of[3])

bool note[4];       /* on each keeper's disk */
bool entered;       /* in the catalog */
bool sealed_empty;  /* in the catalog */
bool token = true;  /* of the one copy that the sealer reaches */
bool has_entry;     /* that copy */
bool acked;

active proctype writer() {
  bool told[4];
  byte n;
  do
  :: atomic { select(n : 0 .. 3); note[n] = true; told[n] = true; n = 0 }
  :: entered = true; break
#ifdef TELL_HALF_OF_THE_KEEPERS
  :: count(told) >= 2 -> break
#endif
  :: count(told) >= 3 -> break
  od;
end:
  atomic { token -> has_entry = true }
  acked = true
}

active proctype keepers() {
  byte n;
end:
  do
  :: atomic { select(n : 0 .. 3);
#ifndef FORGET_BEFORE_THE_CATALOG_KNOWS
       entered = entered || note[n];
#endif
       note[n] = false; n = 0 }
  od
}

active proctype old_disk() {
  atomic { token = false; has_entry = false }
}

active [2] proctype bad_disk_of_a_keeper() {
  byte n;
  atomic { select(n : 0 .. 3); note[n] = false; n = 0 }
}

active proctype sealer() {
  bool denies[4];
  byte n;
end_looking:
  !entered;
#ifndef ASK_KEEPERS_BEFORE_THE_COPY
end_revoking:
  atomic { !has_entry -> token = false }
#endif
  do
  :: atomic { select(n : 0 .. 3); denies[n] = denies[n] || !note[n]; n = 0 }
#ifdef ASK_ALL_BUT_ONE
  :: count(denies) >= 3 -> break
#endif
  :: count(denies) == 4 -> break
  od;
end_sealing:
#ifdef SEAL_THOUGH_THE_CATALOG_HAS_HEARD
  atomic { !has_entry ->
#else
  atomic { !has_entry && !entered ->
#endif
    token = false; sealed_empty = true }
}

active proctype promises() {
end:
  atomic { sealed_empty && acked -> assert(false) /* an acknowledged entry was cut off */ }
}
