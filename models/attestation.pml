/*
 * Direct acknowledgements, a design that the product does not use (journal/region-latency.md).
 *
 * A leader sends a channel message when it executes its entry, and each replica attests that entry to the destination.
 * The destination acts without waiting for the leader's release. Leaders change, logs are truncated, unsynced entries
 * are lost, and one replica may compute a wrong output. Messages are never withdrawn, so each may arrive at any later time.
 */

#ifndef LAST_TERM
#define LAST_TERM 3
#endif
#define REPLICA_COUNT 3
#ifndef LAST_INDEX
#define LAST_INDEX 2
#endif
#define MAJORITY (REPLICA_COUNT / 2 + 1)

/* An entry is the term in which it was created, or 0. */
#define ENTRY(replica, index) entries[(replica) * LAST_INDEX + (index) - 1]
#define LAST_ENTRY(replica) (lengths[replica] == 0 -> 0 : ENTRY(replica, lengths[replica]))
#define SLOT(term, index) (((term) - 1) * LAST_INDEX + (index) - 1)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))
#define IS_AT_LEAST_AS_NEW(a, b) (LAST_ENTRY(a) > LAST_ENTRY(b) || LAST_ENTRY(a) == LAST_ENTRY(b) && lengths[a] >= lengths[b])

byte entries[REPLICA_COUNT * LAST_INDEX];
byte lengths[REPLICA_COUNT], syncedLengths[REPLICA_COUNT], terms[REPLICA_COUNT];
bool isLeading[REPLICA_COUNT];
byte lastTerm;
/* The output digest of this replica differs from the others'. */
byte faultyReplica;

/* By term and index: one above the leader that has sent the message, and the set of replicas that have attested it. */
byte senders[LAST_TERM * LAST_INDEX], attesters[LAST_TERM * LAST_INDEX];
/* By index: the entry on whose message the destination has acted. */
byte actedEntries[LAST_INDEX];
bool isActedEntryLost, isWrongOutputUsed;

hidden byte position, counted, term;

/* A vote follows the sync of its sender's log. */
inline elect(candidate, voter) {
  lastTerm++;
  terms[candidate] = lastTerm; terms[voter] = lastTerm;
  isLeading[candidate] = true; isLeading[voter] = false;
  syncedLengths[candidate] = lengths[candidate]; syncedLengths[voter] = lengths[voter];
  for (position : 1 .. LAST_INDEX) {
    if
    :: actedEntries[position - 1] != 0 && ENTRY(candidate, position) != actedEntries[position - 1] -> isActedEntryLost = true
    :: else
    fi
  }
  assert(!isActedEntryLost)
}

/* The follower takes the leader's log up to index. */
inline replicate(leader, follower, index) {
  terms[follower] = terms[leader]; isLeading[follower] = false;
  for (position : 1 .. LAST_INDEX) {
    if
    :: position <= index && ENTRY(follower, position) != ENTRY(leader, position) ->
       ENTRY(follower, position) = ENTRY(leader, position); lengths[follower] = position;
       syncedLengths[follower] = (syncedLengths[follower] < position -> syncedLengths[follower] : position - 1)
    :: position > lengths[follower] && position > index -> ENTRY(follower, position) = 0
    :: else
    fi
  }
  skip
}

inline act(actedTerm, index) {
  counted = attesters[SLOT(actedTerm, index)];
#ifdef WITHOUT_SAME_TERM
  for (term : 1 .. LAST_TERM) { counted = counted | attesters[SLOT(term, index)] }
#endif
#ifndef WITHOUT_DIGEST
  counted = counted & (senders[SLOT(actedTerm, index)] - 1 == faultyReplica -> 1 << faultyReplica : ~(1 << faultyReplica));
#endif
  if
  :: COUNT(counted) >= MAJORITY ->
     isWrongOutputUsed = senders[SLOT(actedTerm, index)] - 1 == faultyReplica;
     assert(!isWrongOutputUsed);
     isActedEntryLost = actedEntries[index - 1] != 0 && actedEntries[index - 1] != actedTerm;
     /* A later leader may have been elected before the attestations arrived. */
     for (position : 0 .. REPLICA_COUNT - 1) {
       isActedEntryLost = isActedEntryLost || isLeading[position] && terms[position] == lastTerm && lastTerm > actedTerm && ENTRY(position, index) != actedTerm
     }
     assert(!isActedEntryLost);
     actedEntries[index - 1] = actedTerm
  :: else
  fi
}

#ifdef WITHOUT_SYNC
#define IS_DURABLE(replica, index) (lengths[replica] >= (index))
#else
#define IS_DURABLE(replica, index) (syncedLengths[replica] >= (index))
#endif
#ifdef WITHOUT_CURRENT_TERM
#define MAY_ATTEST(replica, index) IS_DURABLE(replica, index)
#else
#define MAY_ATTEST(replica, index) (IS_DURABLE(replica, index) && ENTRY(replica, index) == terms[replica])
#endif

#define ELECT(a, b) :: d_step { lastTerm < LAST_TERM && IS_AT_LEAST_AS_NEW(a, b) -> elect(a, b) }
#define REPLICATE(a, b, index) :: d_step { isLeading[a] && terms[a] >= terms[b] && lengths[a] >= index -> replicate(a, b, index) }
#define ATTEST(a, index) :: d_step { MAY_ATTEST(a, index) -> attesters[SLOT(ENTRY(a, index), index)] = attesters[SLOT(ENTRY(a, index), index)] | 1 << a }
#define ACT(actedTerm, index) :: d_step { actedTerm <= LAST_TERM && index <= LAST_INDEX && senders[SLOT(actedTerm, index)] != 0 -> act(actedTerm, index) }
#define PAIR(a, b) ELECT(a, b) REPLICATE(a, b, 1) REPLICATE(a, b, 2)
#define REPLICA(a) ATTEST(a, 1) ATTEST(a, 2) \
  :: d_step { isLeading[a] && lengths[a] < LAST_INDEX -> lengths[a]++; ENTRY(a, lengths[a]) = terms[a]; senders[SLOT(terms[a], lengths[a])] = a + 1 } \
  :: d_step { syncedLengths[a] < lengths[a] -> syncedLengths[a] = lengths[a] } \
  :: d_step { syncedLengths[a] < lengths[a] -> isLeading[a] = false; ENTRY(a, lengths[a]) = 0; lengths[a]-- }

active proctype cluster() {
  /* The replicas are interchangeable, so the faulty one is either the first or none. */
  if
  :: faultyReplica = 0
  :: faultyReplica = REPLICA_COUNT
  fi;
end:
  do
  REPLICA(0) REPLICA(1) REPLICA(2)
  PAIR(0, 1) PAIR(0, 2) PAIR(1, 0) PAIR(1, 2) PAIR(2, 0) PAIR(2, 1)
  ACT(1, 1) ACT(1, 2) ACT(2, 1) ACT(2, 2) ACT(3, 1) ACT(3, 2) ACT(4, 1) ACT(4, 2)
  od
}
