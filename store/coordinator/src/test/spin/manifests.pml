/*
 * Who may delete a sorted file, when snapshots are manifests in storage. It follows one file, since
 * files do not affect each other.
 *
 * The coordinator counts the references of shards, and of the parts of snapshots that are in its
 * memory. It cannot tell a count of one from none. A counted file that a manifest names is pinned.
 * The last reference and the last manifest each let go in the same way: the first to do so takes
 * the pin, and the second finds none and makes the file garbage.
 *
 * A writer stores a snapshot's parts, a loader takes them back for a clone, a search works out what
 * only a discarded manifest names, and a sweep looks for strays. Each reads the state, works on
 * storage for any length of time, and then records what it has found. A takeover loses the records
 * that are not durable. What the deposed coordinator had begun goes on, but can record nothing.
 * Any read of a manifest may fail.
 *
 * The promises: nothing that the latest or the durable state names is gone, and the file is garbage
 * once nothing names it, unless a manifest was lost.
 *
 * Each switch plants a mistake, which the search must find.
 */
#define SNAPSHOTS 2
#define MANIFESTS 2
#define TAKEOVERS 1
#define BIT(m) (1 << (m))
#define FILE 1 /* as a bit, beside those of the manifests */

typedef Ledger {
  byte shards = 1;          /* references of tables */
  bool inMemory[SNAPSHOTS]; /* whether a snapshot has its parts there */
  byte manifest[SNAPSHOTS]; /* or 0 */
  byte further;             /* counted references beyond the first */
  bool pinned;
  byte discarded;
  byte garbage;
  bool hasLostOne
}

Ledger latest, durable;
byte stored = FILE;
byte generation;
byte lastBegun, lastSettled; /* numbers of manifests */

#define LISTED(s) ((BIT(s.manifest[0]) | BIT(s.manifest[1])) & ~FILE)
#define COUNTED(s) (s.shards > 0 || s.inMemory[0] || s.inMemory[1])
#define NAMED(s) (LISTED(s) | (COUNTED(s) || LISTED(s) != 0 -> FILE : 0))

inline copy(from, to) {
  to.shards = from.shards; to.further = from.further; to.pinned = from.pinned;
  to.inMemory[0] = from.inMemory[0]; to.inMemory[1] = from.inMemory[1];
  to.manifest[0] = from.manifest[0]; to.manifest[1] = from.manifest[1];
  to.discarded = from.discarded; to.garbage = from.garbage; to.hasLostOne = from.hasLostOne
}

inline letGo() {
  if
  :: latest.pinned -> latest.pinned = false
  :: else -> latest.garbage = latest.garbage | FILE
  fi
}

inline release() {
  if
  :: latest.further > 0 -> latest.further--
  :: else -> letGo()
  fi
}

inline dropParts(s) {
#ifndef STORING_DOES_NOT_PIN
  latest.pinned = true;
#endif
  latest.inMemory[s] = false;
  release()
}

inline operate(s) {
  if
  :: latest.shards > 0 && !latest.inMemory[s] && latest.manifest[s] == 0 -> /* take it */
     latest.inMemory[s] = true; latest.further++
  :: latest.inMemory[s] && latest.shards < 2 -> latest.shards++; latest.further++ /* clone or restore */
  :: latest.inMemory[s] && latest.manifest[s] != 0 -> dropParts(s)
  :: latest.inMemory[s] || latest.manifest[s] != 0 -> /* delete it */
     if
     :: latest.inMemory[s] -> latest.inMemory[s] = false; release()
     :: else
     fi;
     latest.discarded = latest.discarded | (BIT(latest.manifest[s]) & ~FILE);
     latest.manifest[s] = 0
  fi
}

active proctype core() {
end:
  do
  :: atomic { operate(0) }
  :: atomic { operate(1) }
  :: atomic { latest.shards > 0 -> latest.shards--; release() } /* a compaction or a drop */
  :: d_step { copy(latest, durable) }
  :: d_step { generation < TAKEOVERS -> copy(durable, latest); generation++; lastSettled = lastBegun }
  od
}

/* A manifest's name has its generation, so a successor never gives out the same one. */
active proctype writer() {
  byte term, m, s;
end:
  do
  :: atomic {
       lastBegun < MANIFESTS && (latest.inMemory[0] || latest.inMemory[1]) ->
       if
       :: latest.inMemory[0] -> s = 0
       :: latest.inMemory[1] -> s = 1
       fi;
       term = generation; lastBegun++; m = lastBegun
     }
#ifdef NAME_BEFORE_FILE
     skip;
#else
     stored = stored | BIT(m);
#endif
     atomic {
       if
       :: term == generation && latest.inMemory[s] && latest.manifest[s] == 0 ->
          latest.manifest[s] = m; dropParts(s)
       :: true /* the commit seemed to fail, or the snapshot has gone */
       fi;
       lastSettled = m; term = 0; m = 0; s = 0
     }
  od
}

/* Manifests never change, so all that matters of the read is what has happened meanwhile. */
active proctype loader() {
  byte m;
end:
  do
  :: atomic { latest.manifest[0] != 0 && !latest.inMemory[0] -> m = latest.manifest[0] }
     atomic {
       if
#ifdef LOADS_WHAT_IS_DELETED
       :: !latest.inMemory[0] ->
#else
       :: !latest.inMemory[0] && latest.manifest[0] == m ->
#endif
          latest.inMemory[0] = true;
#ifdef LOADING_COUNTS_FROM_ONE
          latest.pinned = true
#else
          if
          :: latest.pinned -> latest.further++
          :: else -> latest.pinned = true
          fi
#endif
       :: else
       fi;
       m = 0
     }
  od
}

#ifdef DISCARDED_ONES_HOLD_NOTHING
#define OTHERS(m) LISTED(latest)
#else
#define OTHERS(m) ((LISTED(latest) | latest.discarded) & ~BIT(m))
#endif

inline forget(m) {
  latest.discarded = latest.discarded & ~BIT(m);
  latest.garbage = latest.garbage | BIT(m)
}

active proctype search() {
  byte term, m, seen;
  bool isOrphan;
end:
  do
  :: atomic {
       latest.discarded != 0 ->
       if
       :: latest.discarded & BIT(1) -> m = 1
       :: latest.discarded & BIT(2) -> m = 2
       :: latest.discarded & BIT(3) -> m = 3
       fi;
       term = generation; seen = OTHERS(m); isOrphan = seen == 0;
#ifdef UNREADABLE_IS_EMPTY
       if :: isOrphan = true :: true fi
#endif
     }
     atomic {
       if
#ifdef DEPOSED_ONE_RECORDS
       :: (OTHERS(m) & ~seen) == 0 ->
#else
#ifdef NEW_MANIFESTS_ARE_NOT_READ
       :: term == generation ->
#else
       :: term == generation && (OTHERS(m) & ~seen) == 0 ->
#endif
#endif
          if :: isOrphan -> letGo() :: else fi;
#ifdef ORPHANS_IN_A_RECORD_OF_THEIR_OWN
          if :: forget(m) :: true fi
#else
          forget(m)
#endif
       :: term == generation -> forget(m); latest.hasLostOne = true /* storage has lost it */
       :: true /* a read has failed */
       fi;
       term = 0; m = 0; seen = 0; isOrphan = false
     }
  od
}

/* The file's epoch is taken to be over, so that no server could still report it. */
active proctype sweep() {
  byte term, strays;
end:
  do
  :: atomic {
       term = generation;
#ifdef SWEEPS_MANIFEST_BEING_WRITTEN
       strays = BIT(lastBegun + 1) - 1;
#else
       strays = BIT(lastSettled + 1) - 1;
#endif
#ifdef SWEEP_READS_NO_MANIFEST
       strays = strays & ~LISTED(latest) & ~latest.discarded & ~(COUNTED(latest) -> FILE : 0)
#else
       strays = strays & ~NAMED(latest) & ~latest.discarded
#endif
     }
     atomic {
       latest.garbage = latest.garbage | (term == generation -> strays & stored : 0);
       term = 0; strays = 0
     }
  od
}

/* Garbage stays garbage, so a deletion that comes late is one that is still to be made here. */
active proctype collector() {
end:
  do
#ifdef DELETES_BEFORE_DURABLE
  :: stored = stored & ~latest.garbage
#else
  :: stored = stored & ~durable.garbage
#endif
  od
}

#define KEPT ((NAMED(latest) | NAMED(durable)) & ~stored) == 0 && (NAMED(latest) & latest.garbage) == 0
#define FREED NAMED(latest) != 0 || latest.discarded != 0 || latest.hasLostOne || (latest.garbage & FILE)

active proctype promises() {
end:
  atomic { !((KEPT) && (FREED)) -> assert(false) }
}
