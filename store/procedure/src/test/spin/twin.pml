/*
 * The procedure log and its twin. Each generation has both, and its writer appends every entry to
 * both at once, so either may be ahead. An entry counts once both have it, and says how many
 * counted when it was sent.
 *
 * A taker raises the counter, fences one log or both of each earlier generation, and reads one that
 * it has fenced. What it has read but does not know to count, it carries over: it writes those
 * entries again at the start of its own logs. Any process may stop for good at any step, or go on
 * however late. A standby tails either log of each generation, and changes between them at will.
 *
 * The promises: whoever applies an entry applies the one that counted at that index, so nothing is
 * ever taken back; and a reader that has any one log of each generation finds all that counted.
 *
 * Each switch plants a mistake, which the search must find.
 */
#define GENERATIONS 3
#define SLOTS 5 /* entries in a log, and in the history */
#define OWN(g) (g == 3 -> 1 : 2) /* new entries of a generation */

/* What an entry holds is the number of the generation that first wrote it. */
typedef Generation {
  byte base;          /* the index of its first entry */
  byte carried;       /* how many entries at its start were carried over */
  byte sent;
  byte content[SLOTS];
  byte counted[SLOTS];
  byte countedIn[SLOTS]; /* the generation whose logs both have the last entry that counted */
  byte length[2];
  bool fenced[2]
}

/* Entries below `applied` are in the reader's state. Those from there to `known` are held back. */
typedef Reader {
  byte content[SLOTS];
  byte source[SLOTS]; /* the generation from whose log it has an entry that is held back */
  byte applied;
  byte appliedIn;
  byte known;
  byte g;
  byte next;
  bool skipped; /* it has taken a part of a log for all of it */
  bool stopped
}

Generation gen[GENERATIONS + 1];
byte counter;
byte history[SLOTS];
byte counting; /* entries that have been acknowledged */
byte i; /* is 0 between steps */

/* A reader stops at a gap, which it may only meet if it has missed something. */
inline require(r, condition) {
  assert(condition || r.skipped);
  r.stopped = r.stopped || !(condition)
}

inline applyUpTo(r, end, endIn) {
  if
  :: !r.stopped && r.applied < end ->
#ifndef INDEXES_ALONE_SHOW_A_GAP
     require(r, r.source[end - 1] >= endIn);
#endif
     r.appliedIn = endIn
  :: else
  fi;
  do
  :: !r.stopped && r.applied < end ->
     assert(r.applied < r.known && r.applied < counting);
     assert(r.content[r.applied] == history[r.applied]);
     r.source[r.applied] = 0;
     r.applied++
  :: else -> break
  od
}

#define at(entry) (gen[r.g].base + entry)

inline hold(r, entry) {
  require(r, at(entry) <= r.known);
  if
  :: r.stopped
  :: !r.stopped && at(entry) >= r.applied ->
     r.source[at(entry)] = r.g;
     r.content[at(entry)] = gen[r.g].content[entry];
     r.known = at(entry) + 1
  :: else -> assert(r.content[at(entry)] == gen[r.g].content[entry])
  fi
}

/* Carried entries replace what was held back only when the generation's first new one is read. */
inline readEntry(r) {
#ifdef CARRIED_ENTRIES_REPLACE_AT_ONCE
  hold(r, r.next);
#else
  if
  :: r.next == gen[r.g].carried -> for (i : 0 .. r.next) { hold(r, i) }
  :: r.next > gen[r.g].carried -> hold(r, r.next)
  :: else
  fi;
#endif
  if
  :: r.next >= gen[r.g].carried ->
#ifdef APPLY_WHAT_ONE_LOG_HAS
     applyUpTo(r, r.known, r.g)
#else
     applyUpTo(r, gen[r.g].counted[r.next], gen[r.g].countedIn[r.next])
#endif
  :: else
  fi;
  r.next++;
  i = 0
}

inline readLog(r, side) {
  do
  :: r.next < gen[r.g].length[side] -> readEntry(r)
  :: else -> break
  od
}

inline nextLog(r) { r.g++; r.next = 0 }

inline forget(r) {
  for (i : 0 .. SLOTS - 1) { r.content[i] = 0; r.source[i] = 0 }
  r.applied = 0; r.appliedIn = 0; r.known = 0; r.g = 0; r.next = 0; i = 0
}

inline either(side) { if :: side = 0 :: side = 1 fi }

#define own gen[g]
#ifdef ONE_LOG_ACKNOWLEDGES
#define stored (own.length[0] > own.length[1] -> own.length[0] : own.length[1])
#else
#define stored (own.length[0] < own.length[1] -> own.length[0] : own.length[1])
#endif

/* A log takes the next entry. The writer learns that at once, which is the worst for safety. */
inline store(side) {
  own.length[side]++;
#ifdef CARRIED_ENTRIES_COUNT_ALONE
  if
  :: true ->
#else
  if
  :: stored > own.carried ->
#endif
     for (i : 0 .. own.base + stored - 1) {
       if
       :: i < counting -> assert(history[i] == r.content[i])
       :: else -> history[i] = r.content[i]; counting++
       fi
     }
     r.applied = own.base + stored;
     r.appliedIn = g;
     i = 0
  :: else
  fi
}

inline send(what) {
  own.content[own.sent] = what;
  own.counted[own.sent] = r.applied;
  own.countedIn[own.sent] = r.appliedIn;
  own.sent++
}

active [GENERATIONS] proctype coordinator() {
  Reader r;
  byte g = _pid + 1;
  bit side;
end0:
  atomic { counter == g - 1 -> counter++; r.g = 1 }
  do
  :: atomic {
       r.g < g -> either(side);
#ifndef READ_BEFORE_THE_FENCE
       gen[r.g].fenced[side] = true;
#endif
       /* It may have tailed the other for a while, and so have read further. */
       do
       :: r.next < gen[r.g].length[1 - side] -> readEntry(r)
       :: break
       od;
       readLog(r, side);
       side = 0
     }
     atomic {
#ifdef READ_BEFORE_THE_FENCE
       gen[r.g].fenced[1] = true;
#endif
       nextLog(r)
     }
  :: else -> break
  od;
  atomic {
#ifdef SURPLUS_IS_NOT_CARRIED_OVER
    r.applied = r.known;
#endif
#ifdef HELD_BACK_ENTRIES_ARE_DROPPED
    r.known = r.applied;
#endif
    own.base = r.applied;
    own.carried = r.known - r.applied;
    for (i : r.applied .. r.known - 1) { send(r.content[i]) }
    for (i : 0 .. SLOTS - 1) { r.source[i] = 0 }
    i = 0
  }
end1:
  do
  :: d_step { own.sent < own.carried + OWN(g) -> r.content[own.base + own.sent] = g; send(g) }
  :: d_step { !own.fenced[0] && own.length[0] < own.sent -> store(0) }
  :: d_step { !own.fenced[1] && own.length[1] < own.sent -> store(1) }
  od
}

#define atEnd(side) (gen[r.g].fenced[side] && r.next >= gen[r.g].length[side])

/*
 * It leaves a generation once it has read a fenced log to its end. It may also take a log for
 * empty, as where a dropped name has been used again, or disks have gone back in time.
 */
active proctype standby() {
  Reader r;
  r.g = 1;
end:
  do
  :: d_step {
       r.next < gen[r.g].length[0] || r.next < gen[r.g].length[1] -> readEntry(r);
       if
       :: r.stopped -> forget(r)
       :: else
       fi
     }
  :: d_step { r.g == 2 && r.next == 0 && counter == 3 -> r.skipped = true; nextLog(r) }
  :: d_step { r.g < GENERATIONS && (atEnd(0) || atEnd(1)) -> nextLog(r) }
  od
}

/* Every process dies, and one log of each generation is lost. */
active proctype restart() {
  Reader r;
  byte sides;
end:
  do
  :: d_step {
       for (sides : 0 .. (1 << GENERATIONS) - 1) {
         r.g = 1;
         do
         :: r.g <= GENERATIONS -> readLog(r, ((sides >> (r.g - 1)) & 1)); nextLog(r)
         :: else -> break
         od;
         assert(r.known >= counting);
         for (i : 0 .. counting - 1) { assert(r.content[i] == history[i]) }
         forget(r)
       }
       sides = 0
     }
  od
}
