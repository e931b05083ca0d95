/*
 * Restarts within one boot (internal/protocol/restartmarker, internal/protocol/replica/recovery/resume.go).
 * models/README.md gives the bounds and the argument for each abstraction.
 *
 * Three machines run Raft in terms 1 and 2. WITH_COLD_START, term 2 is a new epoch instead.
 * Each leader appends one entry. Every store to the marker or the disk is a step of its
 * own, and a process can end between any two. Any step may be delayed for ever.
 *
 * Machine 0 also has a copy of its disk, which can replace the disk while it is down.
 * WITH_UNMARKED_RUN instead lets machines 0 and 1 run without the marker, as an older binary does.
 * WITH_MEMORY_REVERT restores the marker with the copy, which the fault model excludes.
 * Each WITHOUT_ macro removes one safeguard.
 */

#define MACHINE_COUNT 3
#define MAJORITY 2
#ifdef WITH_COLD_START
#define LAST_TERM 1
#else
#define LAST_TERM 2
#endif
#define BALLOT 2

/* The machines whose disk can differ from what their marker says. */
#ifdef WITH_UNMARKED_RUN
#define MAY_MISMATCH(index) ((index) < 2)
#else
#define MAY_MISMATCH(index) ((index) == 0)
#endif

/* A disk is a set of entries and metadata, and stands for its own digest.
 * The numeric order of two logs is Raft's order of last positions. */
#define ENTRY(term) (1 << (term))
#define PROMISE 16
#define ADMISSION 32
#define LOG(disk) ((disk) & 15)
#define METADATA(disk) ((disk) & ~15)

#define DOWN 0
#define RECOVERING 1
#define FROZEN 2
#define MEMBER 3

#define BIT(machine) (1 << (machine))
#define HAS_MAJORITY(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) >= MAJORITY)

typedef Marker {
  bool hasRecord;
  byte term, vote;
  byte syncedDigest, nextDigest
}

typedef Machine {
  byte role, term;
  byte vote; /* The bit of a machine, or 0. */
  byte grantedVotes; /* The set that a candidate has received; 0 in any other state. */
  byte frame; /* The disk once the frame in progress is synced; equal to disk if there is none. */
  byte disk;
  bool isUnmarked; /* The process runs without the marker. */
  Marker marker
}

Machine machines[MACHINE_COUNT];
byte histories[BALLOT + 1]; /* The leader's log; 0 until the term has a leader. */
byte acknowledgements; /* The set of machines that have acknowledged the entry of term 1. */
byte diskCopy;
Marker markerCopy;
byte selected, chosen; /* The parameters of one step; 0 between steps. */
hidden byte i, isEntryLost, hasTwoLeaders;

#define self machines[selected]
#define peer machines[chosen]
#define USES_MARKER (!self.isUnmarked)
#define IS_RECORD_CURRENT (self.marker.hasRecord && self.marker.term == self.term && self.marker.vote == self.vote)

#ifdef WITHOUT_RECORD_BEFORE_SEND
#define MAY_SEND true
#else
#define MAY_SEND (!USES_MARKER || !self.marker.hasRecord || IS_RECORD_CURRENT)
#endif

#define IS_WRITTEN (self.frame == self.disk)
#ifdef WITHOUT_DIGEST_BEFORE_SEND
#define IS_SYNCED IS_WRITTEN
#else
#define IS_SYNCED (IS_WRITTEN && (!USES_MARKER || self.marker.syncedDigest == self.disk))
#endif

#if defined(WITHOUT_DIGEST)
#define IS_DISK_VERIFIED true
#elif defined(WITHOUT_EXACT_DIGEST)
#define IS_DISK_VERIFIED ((self.disk & self.marker.syncedDigest) == self.marker.syncedDigest)
#else
#define IS_DISK_VERIFIED (self.disk == self.marker.syncedDigest || self.disk == self.marker.nextDigest)
#endif

#define IS_FROZEN(machine) (machine.role == FROZEN && machine.frame == machine.disk)
#define IS_CURRENT(machine) (machine.role == MEMBER && machine.term == chosen && LOG(machine.disk) == histories[chosen])
#define ARE_PEERS_CURRENT (IS_CURRENT(machines[(selected + 1) % MACHINE_COUNT]) && IS_CURRENT(machines[(selected + 2) % MACHINE_COUNT]))

inline eraseRecord() {
  if
  :: USES_MARKER -> self.marker.hasRecord = false; self.marker.term = 0; self.marker.vote = 0
  :: else
  fi
}

inline copyMarker(to, from) {
  to.hasRecord = from.hasRecord; to.term = from.term; to.vote = from.vote;
  to.syncedDigest = from.syncedDigest; to.nextDigest = from.nextDigest
}

inline discardIdentity(nextRole) {
  self.role = nextRole; self.term = 0; self.vote = 0; self.grantedVotes = 0
}

inline enterTerm(nextTerm) {
  if
  :: nextTerm > self.term -> self.term = nextTerm; self.vote = 0; self.grantedVotes = 0
  :: else
  fi
}

/* writeNextFrame, up to the write. A machine that cannot fail VerifyLog finishes the frame at once. */
inline beginFrame(content) {
  self.frame = content;
  self.marker.nextDigest = (USES_MARKER -> self.frame : self.marker.nextDigest);
  if
  :: !MAY_MISMATCH(selected) -> self.disk = self.frame; self.marker.syncedDigest = self.frame
  :: else
  fi
}

/* VerifyLog and finishResumption. */
inline startProcess() {
  if
  :: self.marker.hasRecord && IS_DISK_VERIFIED ->
     self.role = MEMBER; self.term = self.marker.term; self.vote = self.marker.vote
  :: else ->
#ifndef WITHOUT_ERASURE_ON_MISMATCH
     eraseRecord();
#endif
     self.role = RECOVERING
  fi;
  self.marker.syncedDigest = self.disk;
  self.marker.nextDigest = self.disk
}

inline beginHistory(newTerm, baseLog) {
  hasTwoLeaders = histories[newTerm] != 0;
  assert(!hasTwoLeaders);
  histories[newTerm] = baseLog | ENTRY(newTerm)
}

/* The second leader, of either epoch, holds the first one's entry if a majority acknowledges it. */
inline checkEntries() {
  isEntryLost = HAS_MAJORITY(acknowledgements) && histories[2] != 0 && !(histories[2] & ENTRY(1));
  assert(!isEntryLost)
}

/* Merges states that differ only in what no later step can observe. */
inline mergeEquivalentStates() {
  acknowledgements = (HAS_MAJORITY(acknowledgements) -> BIT(MACHINE_COUNT) - 1 : acknowledgements);
  for (i : 0 .. MACHINE_COUNT - 1) {
    /* Without a record, the next step of an intact machine is the start that leads to RECOVERING. */
    if
    :: !MAY_MISMATCH(i) && machines[i].role == DOWN && !machines[i].marker.hasRecord -> machines[i].role = RECOVERING
    :: else
    fi;
    /* An admission matters only as a part of a digest that VerifyLog may reject. */
    if
    :: !MAY_MISMATCH(i) ->
       machines[i].disk = machines[i].disk & ~ADMISSION; machines[i].frame = machines[i].disk;
       machines[i].marker.syncedDigest = machines[i].disk; machines[i].marker.nextDigest = machines[i].disk
    :: else
    fi
  }
  skip
}

active proctype runGroup() {
  d_step {
    for (i : 0 .. MACHINE_COUNT - 1) {
      machines[i].role = MEMBER
    }
    skip
  }
  do
  :: atomic {
    select(selected : 0 .. MACHINE_COUNT - 1);
    if
    /* The process and the machine. */
    :: self.role != DOWN ->
       d_step { discardIdentity(DOWN); self.frame = self.disk; self.isUnmarked = false }
    :: self.role == DOWN -> d_step { startProcess() }
    :: self.marker.hasRecord -> d_step { eraseRecord() } /* A reboot, a fault or the record's expiry. */
#ifdef WITH_UNMARKED_RUN
    :: MAY_MISMATCH(selected) && self.role == DOWN -> self.isUnmarked = true; self.role = RECOVERING
#else
    :: selected == 0 ->
       diskCopy = self.disk;
#ifdef WITH_MEMORY_REVERT
       copyMarker(markerCopy, self.marker)
#endif
    :: selected == 0 && self.role == DOWN ->
       self.disk = diskCopy; self.frame = diskCopy;
#ifdef WITH_MEMORY_REVERT
       copyMarker(self.marker, markerCopy)
#endif
#endif

    /* The log and the marker. */
    :: !IS_WRITTEN -> self.disk = self.frame
    :: self.role != DOWN && IS_WRITTEN && USES_MARKER -> self.marker.syncedDigest = self.disk /* advanceDigest */
    :: self.role == MEMBER && USES_MARKER -> /* updateRestartRecord */
       self.marker.hasRecord = true; self.marker.term = self.term; self.marker.vote = self.vote

    /* Raft. */
    :: self.role == MEMBER && self.term < LAST_TERM && IS_SYNCED -> d_step { enterTerm(self.term + 1); self.vote = BIT(selected) }
    :: self.role == MEMBER && self.vote == BIT(selected) && self.grantedVotes == 0 && MAY_SEND && IS_SYNCED &&
       !(self.disk & ENTRY(self.term)) && histories[self.term] == 0 -> self.grantedVotes = BIT(selected)
    :: self.role == MEMBER && HAS_MAJORITY(self.grantedVotes) ->
       d_step { beginHistory(self.term, LOG(self.disk)); self.grantedVotes = 0 }
    :: self.role == MEMBER && IS_SYNCED ->
       select(chosen : 0 .. MACHINE_COUNT - 1);
       if
       :: peer.grantedVotes != 0 && LOG(peer.disk) >= LOG(self.disk) &&
          (peer.term > self.term || peer.term == self.term && self.vote == 0) ->
          d_step { enterTerm(peer.term); self.vote = BIT(chosen) }
       :: peer.grantedVotes != 0 && peer.term == self.term && self.vote == BIT(chosen) && MAY_SEND ->
          peer.grantedVotes = peer.grantedVotes | BIT(selected)
       :: else
       fi
    :: self.role == MEMBER && IS_SYNCED ->
       select(chosen : 1 .. LAST_TERM);
       if
       :: histories[chosen] != 0 && chosen >= self.term && LOG(self.disk) != histories[chosen] ->
          d_step { enterTerm(chosen); self.grantedVotes = 0; beginFrame(METADATA(self.disk) | histories[chosen]) }
       :: chosen == 1 && histories[chosen] != 0 && IS_CURRENT(self) && MAY_SEND ->
          acknowledgements = acknowledgements | BIT(selected)
       :: else
       fi

    /* A rejoin needs both peers. The new ID is admitted with the leader's log, and too late for a vote in that term. */
    :: self.role == RECOVERING && IS_SYNCED && !(self.disk & ADMISSION) ->
       select(chosen : 1 .. LAST_TERM);
       if
       :: histories[chosen] != 0 && ARE_PEERS_CURRENT -> d_step {
            beginFrame(METADATA(self.disk) | ADMISSION | histories[chosen]);
            self.disk = self.frame; self.role = MEMBER; self.term = chosen; self.vote = BIT(MACHINE_COUNT);
            acknowledgements = (chosen == 1 -> BIT(MACHINE_COUNT) - 1 : acknowledgements)
          }
       :: else
       fi

#ifdef WITH_COLD_START
    /* The cold start: handlePrepare, and then the decision once all machines are frozen at one moment. */
    :: (self.role == MEMBER || self.role == RECOVERING) && IS_SYNCED && !(self.disk & PROMISE) -> d_step {
#ifndef WITHOUT_ERASURE_BEFORE_PROMISE
         eraseRecord();
#endif
         discardIdentity(FROZEN);
         beginFrame(self.disk | PROMISE)
       }
    :: histories[BALLOT] == 0 && IS_FROZEN(machines[0]) && IS_FROZEN(machines[1]) && IS_FROZEN(machines[2]) ->
       d_step {
         for (i : 0 .. MACHINE_COUNT - 1) {
           chosen = (LOG(machines[i].disk) > chosen -> LOG(machines[i].disk) : chosen)
         }
         beginHistory(BALLOT, chosen)
       }
#endif
    fi;
    d_step { checkEntries(); mergeEquivalentStates(); selected = 0; chosen = 0 }
  }
  od
}
