/* A spare that is sealed as empty on the word of one copy, which may be old. Before the writer sends
 * anything there, the catalog or all of the spare's keepers but one note that it is entered. Those keepers
 * must be in two racks. A keeper passes its note on to the catalog, and then forgets it.
 * All disks of one rack may go bad, or any two of four keepers'. Any other seal is as in segment.pml.
 *
 *   spin -run spare.pml                     finds no error
 *   spin -DASK_ALL_BUT_ONE -run spare.pml   finds one, as does each other mistake in an #ifdef
 */
#define count(of) (of[0] + of[1] + of[2] + of[3])

#define any_in(r, of) (of[0] && rack[0] == r || of[1] && rack[1] == r || of[2] && rack[2] == r || of[3] && rack[3] == r)

byte last;          /* the number of the last keeper, so one less than there are */
bit rack[4];
bool note[4];       /* on each keeper's disk */
bool entered;       /* in the catalog */
bool sealed_empty;  /* in the catalog */
bool token = true;  /* of the one copy that the sealer reaches */
bool has_entry;     /* that copy */
bool acked;

proctype writer() {
  bool told[4];
  byte n;
  do
  :: atomic { select(n : 0 .. last); note[n] = true; told[n] = true; n = 0 }
  :: entered = true; break
#ifdef TELL_HALF_OF_THE_KEEPERS
  :: any_in(0, told) && any_in(1, told) -> break
#endif
#ifdef TELL_ONE_RACK
  :: count(told) >= last -> break
#endif
  :: count(told) >= last && any_in(0, told) && any_in(1, told) -> break
  od;
end:
  atomic { token -> has_entry = true }
  acked = true
}

proctype keepers() {
  byte n;
end:
  do
  :: atomic { select(n : 0 .. last);
#ifndef FORGET_BEFORE_THE_CATALOG_KNOWS
       entered = entered || note[n];
#endif
       note[n] = false; n = 0 }
  od
}

proctype old_disk() {
  atomic { token = false; has_entry = false }
}

proctype bad_disk_of_a_keeper() {
  byte n;
  atomic { select(n : 0 .. last); note[n] = false; n = 0 }
}

proctype bad_disks_of_a_rack() {
  byte n;
  atomic { for (n : 0 .. last) { note[n] = note[n] && rack[n] != 0 }; n = 0 }
}

proctype sealer() {
  bool denies[4];
  byte n;
end_looking:
  !entered;
#ifndef ASK_KEEPERS_BEFORE_THE_COPY
end_revoking:
  atomic { !has_entry -> token = false }
#endif
  do
  :: atomic { select(n : 0 .. last); denies[n] = denies[n] || !note[n]; n = 0 }
#ifdef ASK_ALL_BUT_ONE
  :: count(denies) >= last -> break
#endif
  :: count(denies) > last -> break
  od;
end_sealing:
#ifdef SEAL_THOUGH_THE_CATALOG_HAS_HEARD
  atomic { !has_entry ->
#else
  atomic { !has_entry && !entered ->
#endif
    token = false; sealed_empty = true }
}

proctype promises() {
end:
  atomic { sealed_empty && acked -> assert(false) /* an acknowledged entry was cut off */ }
}

init {
  byte n;
  atomic {
    select(last : 1 .. 3);
    select(n : 0 .. last);
    do
    :: n > 0 -> rack[n] = 1; n--
    :: else -> break
    od;
    if
    :: run bad_disks_of_a_rack()
    :: last == 3 -> run bad_disk_of_a_keeper(); run bad_disk_of_a_keeper()
    fi;
    run writer(); run keepers(); run old_disk(); run sealer(); run promises()
  }
}
