/* The life of one log segment: a writer, three copies, two rival sealers who copy what they chose,
 * and deletion. Any node may restart, a Create may arrive late, and one disk may come back old or
 * empty at any moment, or one machine go back in time with its memory. chain.pml builds on what is shown here.
 *
 *   spin -run segment.pml                   finds no error
 *   spin -DACK_ON_TWO -run segment.pml      finds one, as does each other mistake in an #ifdef
 */
#define ENTRIES 2
#define OPEN 255

/* The nodes. */
byte length[3];
bool exists[3] = true;
bool token[3] = true;   /* in memory only: the right to append */
bool witness[3] = true; /* in memory only: this process made the copy that was registered */
bool spoiled;
byte restored = 3;      /* the machine that went back in time with its memory, if any */
bool excused;           /* a sealer could reach no other */

/* The catalog. */
byte sealed = OPEN;
bool listed[3];         /* the copies that readers of the sealed segment are sent to */
bool deleted;

byte acked;
byte most_after_deletion = OPEN;

active proctype writer() {
  bool stored[3];
  byte n;
end:
  do
  :: atomic { acked < ENTRIES -> select(n : 0 .. 2);
       if
       :: token[n] && !stored[n] && length[n] == acked -> length[n]++; stored[n] = true
#ifdef APPEND_CREATES_A_COPY
       :: !exists[n] -> exists[n] = true; length[n] = acked + 1; stored[n] = true
#endif
       :: else
       fi; n = 0 }
#ifdef ACK_ON_TWO
  :: atomic { stored[0] + stored[1] + stored[2] >= 2 ->
#else
  :: atomic { stored[0] && stored[1] && stored[2] ->
#endif
       acked++; stored[0] = false; stored[1] = false; stored[2] = false }
  od
}

active proctype faults() {
  byte n;
end:
  do
  :: atomic { select(n : 0 .. 2); /* a restart */
#ifdef RESTART_FORGETS_THE_FENCE
       token[n] = true;
#else
       token[n] = false;
#endif
       witness[n] = false;
       if
       :: !spoiled && length[n] > 0 -> spoiled = true; length[n]--
       :: !spoiled -> spoiled = true; length[n] = 0; exists[n] = false
       :: skip
       fi; n = 0 }
  :: atomic { select(n : 0 .. 2); /* a snapshot of the machine, whose writer's stream is gone */
       if
       :: !spoiled && length[n] > 0 -> spoiled = true; restored = n; length[n]--; token[n] = false
       :: else
       fi; n = 0 }
  :: atomic { select(n : 0 .. 2); /* a late Create, whose token nobody learns */
       if
       :: !exists[n] -> exists[n] = true;
#ifdef REMADE_COPY_IS_A_WITNESS
          witness[n] = true
#endif
       :: else
       fi; n = 0 }
  od
}

active [2] proctype sealer() {
  bool asked[3], holds[3], witnessed;
  byte n, from, longest, choice;
end_asking:
  do
  :: atomic { select(n : 0 .. 2); asked[n] = true;
#ifndef ASK_WITHOUT_REVOKING
       token[n] = false;
#endif
#ifdef A_WITNESS_OVERRULES_LONGER_COPIES
       longest = (witness[n] || (!witnessed && length[n] > longest) -> length[n] : longest);
#else
       longest = (length[n] > longest -> length[n] : longest);
#endif
       witnessed = witnessed || witness[n];
       n = 0 }
  :: atomic {
       if
       :: witnessed -> choice = longest;
          excused = excused || (restored < 3 && asked[restored % 3] && asked[0] + asked[1] + asked[2] == 1)
#ifdef TRUST_ONE_RESTARTED_NODE
       :: !witnessed && asked[0] + asked[1] + asked[2] >= 1 -> choice = longest
#else
       :: !witnessed && asked[0] + asked[1] + asked[2] >= 2 -> choice = longest
#endif
       fi;
       asked[0] = false; asked[1] = false; asked[2] = false; longest = 0; witnessed = false;
       break }
  od;

end_copying:
  do
  :: atomic { select(n : 0 .. 2); select(from : 0 .. 2);
       if
       :: length[n] >= choice -> holds[n] = true;
#ifdef TRUNCATE_BEFORE_RECORDING
          length[n] = choice
#endif
       :: length[n] < choice && length[from] >= choice ->
          length[n] = choice; exists[n] = true; token[n] = false; witness[n] = false; holds[n] = true
       :: else
       fi; n = 0; from = 0 }
#ifdef RECORD_WITHOUT_COPYING
  :: atomic { holds[0] + holds[1] + holds[2] >= 1 ->
#else
  :: atomic { holds[0] + holds[1] + holds[2] >= 2 ->
#endif
       if
       :: sealed == OPEN -> sealed = choice; listed[0] = holds[0]; listed[1] = holds[1]; listed[2] = holds[2]
       :: else
       fi;
       holds[0] = false; holds[1] = false; holds[2] = false; choice = 0;
       break }
  od
}

active proctype deleter() {
  byte n;
end:
  atomic {
#ifndef DELETE_WITHOUT_SEALING
    sealed != OPEN ->
#endif
    deleted = true; most_after_deletion = acked + 1 /* one append may be in flight */ }
end_removing:
  do
  :: atomic { select(n : 0 .. 2);
       exists[n] = false; length[n] = 0; token[n] = false; witness[n] = false; n = 0 }
  od
}

#define serves(n) (listed[n] && length[n] >= sealed)

active proctype promises() {
end:
  if
  :: atomic { sealed != OPEN && acked > sealed && !excused -> assert(false) /* an acknowledged entry was cut off */ }
  :: atomic { sealed != OPEN && !deleted && !serves(0) && !serves(1) && !serves(2) ->
       assert(false) /* no copy has what was sealed */ }
  :: atomic { acked > most_after_deletion -> assert(false) /* a deleted log took an append */ }
  fi
}
