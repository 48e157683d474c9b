/* A log as a chain of segments: a writer that registers spares, moves to them, seals what it left
 * and trims, against two rival fencers. A segment is reduced to what segment.pml shows of it: once
 * it is revoked nothing more is stored on all its copies, and it is sealed somewhere between what
 * all copies have and what was sent. One spare is registered as unused: the writer must claim it
 * first, and until then anybody may seal it as empty without revoking it.
 *
 *   spin -run chain.pml                     finds no error
 *   spin -DSKIP_SPARES -run chain.pml       finds one, as does each other mistake in an #ifdef
 */
#define SEGMENTS 3
#define ENTRIES 2
#define NONE 255

/* Each segment holds the entries numbered from first. They were sent up to sent_end, and are on
 * every copy up to stored_end. */
byte first[SEGMENTS], sent_end[SEGMENTS], stored_end[SEGMENTS];
bool revoked[SEGMENTS];

/* The catalog. Segments are registered in the order of their numbers, and used in any order. */
byte registered;
byte sealed_end[SEGMENTS] = NONE;
bool dropped[SEGMENTS];
bool fenced;
#define NARROW 1
bool unused = true; /* the mark of that one segment */
byte trimmed;

byte acked;
byte told_first = NONE, told_end = NONE; /* what the first fencer to finish was told */

inline seal(s, chosen) {
  revoked[s] = true;
  select(chosen : stored_end[s] .. sent_end[s]);
  sealed_end[s] = (sealed_end[s] == NONE -> chosen : sealed_end[s]);
  chosen = 0
}

/* Asks no copy, and so leaves the tokens alive. */
inline seal_as_unused() {
  sealed_end[NARROW] = (sealed_end[NARROW] == NONE -> 0 : sealed_end[NARROW])
}

active proctype writer() {
  bool used[SEGMENTS];
  byte current = NONE, next, s, chosen;
end:
  do
#ifdef REGISTER_AFTER_THE_FENCE
  :: atomic { registered < SEGMENTS -> registered++ }
#else
  :: atomic { registered < SEGMENTS && !fenced -> registered++ }
#endif

#ifdef CLAIM_A_SEALED_SPARE
  :: atomic { NARROW < registered && unused && !fenced -> unused = false }
#else
  :: atomic { NARROW < registered && unused && !fenced && sealed_end[NARROW] == NONE -> unused = false }
#endif

#ifdef USE_BEFORE_CLAIMING
#define claimed(s) true
#else
#define claimed(s) (s != NARROW || !unused)
#endif
  :: atomic { select(s : 0 .. SEGMENTS - 1); /* move to a spare */
       if
#ifdef USE_BEFORE_REGISTERING
       :: !used[s] && claimed(s) ->
#else
       :: !used[s] && claimed(s) && s < registered ->
#endif
          used[s] = true; current = s;
#ifndef MOVE_WITHOUT_RESENDING
          next = acked;
#endif
          if
          :: !revoked[s] -> first[s] = next; sent_end[s] = next; stored_end[s] = next
          :: else /* sealed while empty, so it takes nothing */
          fi
       :: else
       fi; s = 0 }

  :: atomic { current != NONE && next < ENTRIES -> next++;
       sent_end[current] = (revoked[current] -> sent_end[current] : next) }

  :: atomic { current != NONE && stored_end[current] > first[current] && stored_end[current] > acked ->
       acked = stored_end[current] }

  :: atomic { select(s : 0 .. SEGMENTS - 1); /* seal what was left */
       if
       :: used[s] && s != current -> seal(s, chosen)
       :: else
       fi; s = 0 }

#ifdef TRIM_AFTER_THE_FENCE
  :: atomic { trimmed < acked -> trimmed++;
#else
  :: atomic { trimmed < acked && !fenced -> trimmed++;
#endif
       for (s : 0 .. SEGMENTS - 1) {
#ifdef TRIM_DROPS_OPEN_SEGMENTS
         dropped[s] = (dropped[s] || (used[s] && stored_end[s] <= trimmed))
#else
         dropped[s] = (dropped[s] || (sealed_end[s] != NONE && sealed_end[s] <= trimmed))
#endif
       }; s = 0 }
  od
}

/* Copies go on storing what is in flight, also for a segment that the writer has left. */
active proctype nodes() {
  byte s;
end:
  do
  :: atomic { select(s : 0 .. SEGMENTS - 1);
       if
       :: !revoked[s] && stored_end[s] < sent_end[s] -> stored_end[s]++
       :: else
       fi; s = 0 }
  od
}

/* Repair seals without a fence, by what it read a while ago. */
active proctype repair() {
end:
  NARROW < registered && unused;
end_sealing:
#ifdef SEAL_A_CLAIMED_SPARE_AS_EMPTY
  atomic { seal_as_unused() }
#else
  atomic { unused -> seal_as_unused() }
#endif
}

#define has_entries(s) (s < listed && !dropped[s] && sealed_end[s] != NONE && sealed_end[s] > first[s])

active [2] proctype fencer() {
  byte listed, s, chosen, reached, pass;

  atomic { fenced = true; listed = registered }
  do
  :: atomic { s < listed ->
       if
#ifdef SKIP_SPARES
       :: sent_end[s] == first[s]
#endif
       :: s == NARROW && unused -> seal_as_unused()
       :: s != NARROW || !unused -> seal(s, chosen)
       fi; s++ }
  :: else -> break
  od;

  atomic { /* read it: follow the segments by their first entries, and drop duplicates */
    reached = trimmed;
#ifdef READ_IN_ORDER_OF_REGISTRATION
    for (pass : 1 .. 1) {
#else
    for (pass : 1 .. SEGMENTS) {
#endif
      for (s : 0 .. SEGMENTS - 1) {
        reached = (has_entries(s) && first[s] <= reached && sealed_end[s] > reached -> sealed_end[s] : reached)
      }
    }
    for (s : 0 .. SEGMENTS - 1) {
      assert(!has_entries(s) || sealed_end[s] <= reached) /* no gap */
    }
    assert(told_end == NONE || (told_first == trimmed && told_end == reached)); /* rivals agree */
    told_first = trimmed; told_end = reached;
    listed = 0; s = 0; reached = 0; pass = 0
  }
}

active proctype promises() {
end:
  atomic { told_end != NONE && acked > told_end -> assert(false) /* an acknowledged entry is lost */ }
}
