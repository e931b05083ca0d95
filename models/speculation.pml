/*
 * Execution on append (internal/protocol/replica/speculation.go, internal/protocol/partition/release.go).
 * models/README.md gives the bounds.
 *
 * Three replicas execute entries before their commit. An entry is identified by its index and term.
 * One execution on one replica may go wrong. An acknowledgement may arrive at any later time, or never.
 * WITH_READ follows one read at a time, and WITH_REFUSAL one proposal. Each WITHOUT_ macro removes one safeguard.
 */

#if !defined(WITH_READ) && !defined(WITH_REFUSAL)
#define WITH_DIVERGENCE /* Otherwise every digest arrives at once, which only permits more. */
#endif

#define REPLICA_COUNT 3
#ifndef LAST_TERM
#define LAST_TERM 2
#endif
#ifndef LAST_INDEX
#define LAST_INDEX 3
#endif
#define NONE 255
#define LESSER(a, b) ((a) < (b) -> (a) : (b))

typedef Replica {
  byte term, lastIndex, commitIndex, executedIndex;
  byte terms[LAST_INDEX + 1]; /* The log. */
  byte executedTerms[LAST_INDEX + 1]; /* The entries from which the rows and the overlay were computed. */
  byte wrongIndex; /* Its digests differ from this entry on, or 0. */
  bool isLeader;
  byte agreedIndex /* A follower has had its digest here, which completes a majority. */
}

Replica replicas[REPLICA_COUNT];
byte acknowledgedIndexes[LAST_TERM + 1]; /* The greatest that a follower has sent in each term. */
byte committedIndex, committedTerms[LAST_INDEX + 1]; /* What any replica knows to be committed. */
bool hasDiverged;

mtype = { waitingRead, strongRead, sessionRead };
mtype readStage;
byte reader = NONE;
byte requiredIndex; /* Was committed when the strong read arrived, so a follower may have shown it. */
byte readIndex, readTerm; /* The entry after which the read ran, or for which it waits. */
byte confirmingIndex, confirmingTerm; /* The entry that carries the read, or that is to carry it. */
bool isReadConfirmed; /* By ReadIndex. */

byte proposer = NONE, proposalIndex, proposalTerm;
bool isRefused;

byte selected, other; /* The parameters of one step; 0 between steps. */
hidden byte i, j, logIndex;
hidden byte isStateWrong, isUncommittedReleased, isUnconfirmedReleased, isUncommittedRead, isStaleRead, isFalseRefusal;

#define self replicas[selected]
#define peer replicas[other]
#define LAST_TERM_OF(replica) replica.terms[replica.lastIndex]
#define MAY_VOTE_FOR_SELF (LAST_TERM_OF(self) > LAST_TERM_OF(peer) || \
  LAST_TERM_OF(self) == LAST_TERM_OF(peer) && self.lastIndex >= peer.lastIndex)
#define IS_COMMITTED(at, term) (at <= committedIndex && committedTerms[at] == term)
#define HAS_COMMITTED(at, term) (at <= self.commitIndex && self.terms[at] == term)
#define IS_CORRECT(replica, at) (replica.wrongIndex == 0 || replica.wrongIndex > at)
/* An entry of the replica's term has committed, so the rest of its log is that leader's. */
#define HAS_CURRENT_COMMIT (self.terms[self.commitIndex] == self.term)
#define IS_SERVING (self.isLeader && HAS_CURRENT_COMMIT && self.executedTerms[self.executedIndex] == self.term)

#if defined(WITHOUT_COMMIT_BEFORE_RELEASE)
#define RELEASED_INDEX(replica) LESSER(replica.agreedIndex, replica.executedIndex)
#elif defined(WITHOUT_DIGESTS) || !defined(WITH_DIVERGENCE)
#define RELEASED_INDEX(replica) LESSER(replica.commitIndex, replica.executedIndex)
#else
#define RELEASED_INDEX(replica) LESSER(LESSER(replica.agreedIndex, replica.commitIndex), replica.executedIndex)
#endif

inline endRead() {
  reader = NONE; readStage = 0; requiredIndex = 0; readIndex = 0; readTerm = 0;
  confirmingIndex = 0; confirmingTerm = 0; isReadConfirmed = false
}

/* A new term drops the overlay, and what was computed from it. A read stays with its proposal, which may still commit. */
inline enterTerm(who, newTerm) {
  if
  :: replicas[who].term < newTerm ->
#ifdef WITHOUT_ROLLBACK_OF_READ
     if :: reader == who && readStage != sessionRead && confirmingTerm == 0 -> endRead() :: else fi;
#else
     if :: reader == who && confirmingTerm == 0 -> endRead() :: else fi;
#endif
     replicas[who].term = newTerm;
     replicas[who].isLeader = false;
#ifndef WITHOUT_ROLLBACK
     replicas[who].executedIndex = LESSER(replicas[who].executedIndex, replicas[who].commitIndex);
     for (i : replicas[who].executedIndex + 1 .. LAST_INDEX) { replicas[who].executedTerms[i] = 0 }
     if :: replicas[who].wrongIndex > replicas[who].executedIndex -> replicas[who].wrongIndex = 0 :: else fi;
#endif
#ifndef WITHOUT_ROLLBACK_OF_AGREEMENT
     replicas[who].agreedIndex = LESSER(replicas[who].agreedIndex, replicas[who].commitIndex);
#endif
  :: else
  fi
}

inline appendEntry() {
  self.lastIndex++;
  self.terms[self.lastIndex] = self.term;
  if
  :: reader == selected && confirmingIndex == self.lastIndex && confirmingTerm == 0 && !isReadConfirmed ->
     confirmingTerm = self.term
  :: else
  fi
}

/* Sets logIndex to the length of the common prefix of the two logs. */
inline findCommonPrefix() {
  logIndex = 0;
  do
  :: logIndex < LESSER(self.lastIndex, peer.lastIndex) && self.terms[logIndex + 1] == peer.terms[logIndex + 1] -> logIndex++
  :: else -> break
  od;
  skip
}

/* peer takes the next entry of the leader self, and truncates its log if they differ there. */
inline replicateEntry() {
  enterTerm(other, self.term);
  findCommonPrefix();
  if
  :: logIndex < self.lastIndex ->
     logIndex++;
     for (i : logIndex .. LAST_INDEX) { peer.terms[i] = 0 }
     peer.lastIndex = logIndex;
     peer.terms[logIndex] = self.terms[logIndex]
  :: else
  fi;
  if :: logIndex > acknowledgedIndexes[self.term] -> acknowledgedIndexes[self.term] = logIndex :: else fi
}

inline announceCommit() {
  findCommonPrefix();
  if :: peer.commitIndex < LESSER(logIndex, self.commitIndex) -> peer.commitIndex++ :: else fi
}

/* The leader commits its next entry of this term, if that has been acknowledged. */
inline commitEntry() {
  logIndex = self.commitIndex + 1;
  do
  :: logIndex < self.lastIndex && self.terms[logIndex] != self.term -> logIndex++
  :: else -> break
  od;
  if
  :: logIndex <= acknowledgedIndexes[self.term] ->
     self.commitIndex = logIndex;
     for (i : committedIndex + 1 .. logIndex) { committedTerms[i] = self.terms[i]; committedIndex = i }
  :: else
  fi;
  skip
}

inline runRead(stage) {
  reader = selected;
  readStage = stage;
  readIndex = self.executedIndex;
  readTerm = self.executedTerms[readIndex]
}

inline answerRead() {
  isUncommittedRead = !IS_COMMITTED(readIndex, readTerm);
  assert(!isUncommittedRead);
  isStaleRead = readIndex < requiredIndex;
  assert(!isStaleRead);
  endRead()
}

inline checkReplicas() {
  for (j : 0 .. REPLICA_COUNT - 1) {
    for (i : 1 .. LESSER(replicas[j].executedIndex, replicas[j].commitIndex)) {
      isStateWrong = replicas[j].executedTerms[i] != committedTerms[i];
      assert(!isStateWrong)
    }
    /* Receipts, tokens, channel batches, intents and archive segments leave up to the released entry. */
    logIndex = (replicas[j].isLeader -> RELEASED_INDEX(replicas[j]) : 0);
    isUncommittedReleased = !IS_COMMITTED(logIndex, replicas[j].executedTerms[logIndex]);
    assert(!isUncommittedReleased);
    isUnconfirmedReleased = !IS_CORRECT(replicas[j], logIndex);
    assert(!isUnconfirmedReleased)
  }
  isFalseRefusal = isRefused && IS_COMMITTED(proposalIndex, proposalTerm);
  assert(!isFalseRefusal)
}

active proctype runGroup() {
  d_step {
    for (i : 0 .. REPLICA_COUNT - 1) { replicas[i].term = 1; replicas[i].terms[0] = 1; replicas[i].executedTerms[0] = 1 }
    committedTerms[0] = 1;
    replicas[0].isLeader = true
  }
  do
  :: atomic {
    select(selected : 0 .. REPLICA_COUNT - 1);
    if
    :: other = (selected + 1) % REPLICA_COUNT
    :: other = (selected + 2) % REPLICA_COUNT
    fi;
    if
    /* An election. Any two majorities share a replica, so each term has one leader. */
    :: self.term < LAST_TERM && peer.term < LAST_TERM && self.lastIndex < LAST_INDEX && MAY_VOTE_FOR_SELF -> d_step {
         j = (self.term > peer.term -> self.term : peer.term) + 1;
         enterTerm(selected, j);
         enterTerm(other, j);
         self.isLeader = true;
         appendEntry()
       }
    :: IS_SERVING && self.lastIndex < LAST_INDEX -> d_step { appendEntry() }
    :: self.isLeader && peer.term <= self.term -> d_step { replicateEntry() }
    :: self.isLeader && peer.term == self.term -> d_step { announceCommit() }
    :: self.isLeader && self.commitIndex < self.lastIndex -> d_step { commitEntry() }
    :: self.executedIndex < self.lastIndex && (self.executedIndex < self.commitIndex || HAS_CURRENT_COMMIT) ->
       self.executedIndex++;
       self.executedTerms[self.executedIndex] = self.terms[self.executedIndex];
#ifdef WITH_DIVERGENCE
       if :: !hasDiverged -> hasDiverged = true; self.wrongIndex = self.executedIndex :: true fi
    /* An equal digest. The follower may lose the entry before its sync, so its log need not hold it. */
    :: self.isLeader && self.agreedIndex < self.executedIndex && peer.term <= self.term &&
       IS_CORRECT(self, self.agreedIndex + 1) && IS_CORRECT(peer, self.agreedIndex + 1) -> self.agreedIndex++
#endif
#ifdef WITH_READ
    :: reader == NONE && self.executedIndex > self.commitIndex -> runRead(sessionRead)
#ifdef WITHOUT_COMMIT_BEFORE_SESSION_READ
    :: reader == selected && readStage == sessionRead -> answerRead()
#else
    :: reader == selected && readStage == sessionRead && readIndex <= self.commitIndex -> answerRead()
#endif
    :: reader == NONE && IS_SERVING ->
       reader = selected; readStage = waitingRead; requiredIndex = committedIndex;
#ifndef WITHOUT_READ_BARRIER
       readIndex = self.lastIndex
#endif
    :: reader == selected && readStage == waitingRead && readIndex <= self.executedIndex ->
       runRead(strongRead);
       confirmingIndex = self.lastIndex + 1;
#ifdef WITHOUT_LATER_ENTRY
       if :: self.lastIndex > self.commitIndex -> confirmingIndex--; confirmingTerm = self.term :: else fi
#endif
    :: reader == selected && readStage == strongRead && confirmingTerm == 0 &&
#ifdef WITHOUT_READ_INDEX
       true
#else
       peer.term <= self.term
#endif
       -> isReadConfirmed = true
    :: reader == selected && isReadConfirmed && self.isLeader && readIndex <= RELEASED_INDEX(self) -> answerRead()
    :: reader == selected && confirmingTerm != 0 && HAS_COMMITTED(confirmingIndex, confirmingTerm) -> answerRead()
#endif
#ifdef WITH_REFUSAL
    :: proposer == NONE && self.isLeader && self.lastIndex > self.commitIndex ->
       proposer = selected; proposalIndex = self.lastIndex; proposalTerm = self.term
#ifdef WITHOUT_LATER_COMMIT_BEFORE_REFUSAL
    :: proposer == selected && self.term > proposalTerm && !HAS_COMMITTED(proposalIndex, proposalTerm) -> isRefused = true
#else
    :: proposer == selected && self.terms[self.commitIndex] > proposalTerm && !HAS_COMMITTED(proposalIndex, proposalTerm) ->
       isRefused = true
#endif
#endif
    :: else
    fi;
    d_step {
      checkReplicas();
      selected = 0;
      other = 0
    }
  }
  od
}
