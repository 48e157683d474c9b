/* Members of the catalog forget their disks and rejoin, one after another, while member 0 stands
 * for election and cannot be heard. Its term is above all others by any margin, and each of its
 * requests and replies may take any time. The other four go on electing and committing among
 * themselves, as plain Raft does. If they commit an entry that the candidate lacks, or elect
 * another in its term, then it must not win.
 *
 *   spin -run rejoin.pml                    finds no error
 *   spin -DNO_NONCE -run rejoin.pml         finds one, as does each other mistake in an #ifdef
 */
#define FAR 2 /* the candidate's term; 0 and 1 stand for all lower ones */
#define NOBODY 0
#define STALE 0
#define FRESH 1

/* On the disks of members 1 to 4. A member that voted for the candidate in FAR has neither spent
 * its vote nor taken a rival's entry. */
byte term[5];
bool voted[5], spent[5], has_entry[5];

/* Whether the nonce that the candidate holds for a member is still that member's. */
bit nonce[5];
bool stood;
bool counted[5];
bool committed;

byte rejoining = NOBODY;
byte bad_disks;

#define RUNS(m) (rejoining != m)
#define VOTES (counted[1] + counted[2] + counted[3] + counted[4])

active [4] proctype voter() {
  byte m = _pid + 1;
end:
  do
#ifdef LEARN_A_NONCE_AFTER_STANDING
  :: d_step { RUNS(m) -> nonce[m] = FRESH }
#else
  :: d_step { RUNS(m) && !stood -> nonce[m] = FRESH }
#endif
  :: d_step {
#ifndef NO_NONCE
       nonce[m] == FRESH &&
#endif
       RUNS(m) && !spent[m] && !has_entry[m] ->
       stood = true; term[m] = FAR; voted[m] = true; counted[m] = true
     }
  /* A restart with a good disk, or Ratis begun again. */
#ifdef SAME_NONCE_AFTER_A_RESTART
  :: d_step { RUNS(m) -> nonce[m] = FRESH }
#else
  :: d_step { RUNS(m) -> nonce[m] = STALE }
#endif
  od
}

/* All but one of the four elect a leader in some term, which commits an entry on them. */
#define AGREES(m) (m == out || RUNS(m) && term[m] <= t && !voted[m])
#define TAKE(m) if :: m != out -> term[m] = t; has_entry[m] = true :: else fi

active proctype rivals() {
  byte out, t;
end:
  do
  :: atomic {
       select(out : 1 .. 4);
       select(t : 1 .. FAR);
       if
       :: AGREES(1) && AGREES(2) && AGREES(3) && AGREES(4) &&
          (t < FAR || spent[1] + spent[2] + spent[3] + spent[4] == spent[out]) ->
          TAKE(1); TAKE(2); TAKE(3); TAKE(4); committed = true
       :: else
       fi;
       out = 0; t = 0
     }
  od
}

/* The other three answer one at a time, in any order, each after it has taken a new term. */
active proctype rejoin() {
  byte m, highest;
  bool heard[5], furthest;
end:
  do
  :: atomic {
       bad_disks < 2 -> bad_disks++;
       select(m : 1 .. 4);
       rejoining = m; heard[m] = true; nonce[m] = STALE;
       term[m] = 0; voted[m] = false; spent[m] = false; has_entry[m] = false
     }
     do
     :: atomic {
          select(m : 1 .. 4);
          if
          :: !heard[m] ->
             heard[m] = true;
#ifndef NONCE_OUTLIVES_A_REJOIN
             nonce[m] = STALE;
#endif
             term[m] = (term[m] < 1 -> 1 : term[m]);
             highest = (term[m] > highest -> term[m] : highest);
             furthest = furthest || has_entry[m]
          :: else
          fi;
          m = 0
        }
     :: d_step {
          heard[1] && heard[2] && heard[3] && heard[4] ->
          term[rejoining] = highest; has_entry[rejoining] = furthest;
#ifndef VOTE_AGAIN_IN_THE_TERM_TAKEN
          spent[rejoining] = (highest == FAR);
#endif
          rejoining = NOBODY; highest = 0; furthest = false;
          heard[1] = false; heard[2] = false; heard[3] = false; heard[4] = false
        };
        break
     od
  od
}

active proctype check() {
end:
  atomic { VOTES >= 2 && committed -> assert(false) }
}
