/*
 * Replica recovery: rejoin and cold start (internal/protocol/replica). models/README.md
 * gives the bounds and the argument for each abstraction.
 *
 * Raft is abstracted to one history for each epoch. Epoch 0 runs at the start,
 * and ballot b begins epoch b. The model follows one command, which is appended
 * in COMMAND_EPOCH. Any step may be delayed for ever, which covers lost messages,
 * partitions, pauses and the death of a proposer.
 *
 * Each WITHOUT_ macro removes one safeguard. ONLY_LOST_ENTRY skips the check
 * for two epochs, so that a counter-example continues until an entry is lost.
 */

#ifndef MACHINE_COUNT
#define MACHINE_COUNT 5 /* 3, 4 or 5. */
#endif
#ifndef BALLOT_COUNT
#define BALLOT_COUNT 2 /* At most 3. */
#endif
#ifndef COMMAND_EPOCH
#define COMMAND_EPOCH 0
#endif
#define MAJORITY (MACHINE_COUNT / 2 + 1)
/* The faults that leave a committed entry on one machine, and the machines of which one always has it. */
#define MINORITY (MAJORITY - 1)
#define COVERING_COUNT (MACHINE_COUNT - MAJORITY + 1)

/* A log is a set of entries. Its numeric order is Raft's order of last positions. */
#define EPOCH_ENTRY(epoch) (1 << (2 * (epoch)))
#define COMMAND (2 * EPOCH_ENTRY(COMMAND_EPOCH))
#define PREFIX(log, length) ((log) & ((1 << (length)) - 1))
#define BALLOT_BIT(ballot) (1 << (ballot))

/* The role of a machine's current Raft ID. Its earlier IDs never act again. */
#define RECOVERING 0
#define FROZEN 1
#define LEARNER 2
#define INCOMING 3 /* In the new half of a joint configuration; the old half has its dead ID. */
#define VOTER 4

#define INTACT 0
#define OLD 1 /* The protocol cannot distinguish it from INTACT. */
#define INCOMPLETE 2

typedef Machine {
  byte role;
  byte epoch; /* The ballot while FROZEN; 0 while RECOVERING. */
  byte log;
  byte disk;
  byte promisedBallots; /* A set of ballots. */
  byte hasAcknowledged; /* A leader may count this machine toward the command's quorum. */
  byte reportedBallots /* The ballots whose proposer has this machine's report. */
}

typedef Proposal {
  byte bestLog;
  byte completeCount;
  byte oldCount /* For the fault model only. */
}

Machine machines[MACHINE_COUNT];
Proposal proposals[BALLOT_COUNT + 1];
byte histories[BALLOT_COUNT + 1]; /* The leader's log; 0 until the epoch begins. */
bool isCommitted;
byte selected, chosenEpoch, chosenLength; /* The parameters of one step; 0 between steps. */
hidden byte i, j, k, count, temporary, isEntryLost, hasTwoEpochs;

#define self machines[selected]
#define proposal proposals[chosenEpoch]
#define IS_FROZEN_UNDER(machine, ballot) (machine.role == FROZEN && machine.epoch == (ballot))
#define IS_VOTER_OF(machine, ballot) (machine.role == VOTER && machine.epoch == (ballot))
#define HAS_BALLOT(ballots) ((ballots) & BALLOT_BIT(chosenEpoch))

#if MACHINE_COUNT == 5
#define COUNT(is) ((is(machines[0])) + (is(machines[1])) + (is(machines[2])) + (is(machines[3])) + (is(machines[4])))
#elif MACHINE_COUNT == 4
#define COUNT(is) ((is(machines[0])) + (is(machines[1])) + (is(machines[2])) + (is(machines[3])))
#else
#define COUNT(is) ((is(machines[0])) + (is(machines[1])) + (is(machines[2])))
#endif
#define IS_DAMAGED(machine) (machine.disk != INTACT)
#define HAS_ACKNOWLEDGED(machine) machine.hasAcknowledged
#define HAS_REPORTED(machine) (HAS_BALLOT(machine.reportedBallots) != 0)
#define IS_STILL_FROZEN(machine) IS_FROZEN_UNDER(machine, chosenEpoch)
#define IS_CHOSEN_VOTER(machine) IS_VOTER_OF(machine, chosenEpoch)
#define IS_PEER_VOTER(machine) IS_VOTER_OF(machine, self.epoch)

/* The fault model: damaged disks are a minority. Silent machines count only
 * when the old disks alone use up that minority. */
#define MAY_DAMAGE (IS_DAMAGED(self) || COUNT(IS_DAMAGED) < MINORITY)
#define IS_WITHIN_FAULT_MODEL (proposal.oldCount < MINORITY || COUNT(HAS_REPORTED) == MACHINE_COUNT)

#ifdef WITHOUT_LARGER_QUORUM
#define HAS_QUORUM (proposal.completeCount >= COVERING_COUNT)
#else
#define HAS_QUORUM (proposal.completeCount > COVERING_COUNT || \
  proposal.completeCount == COVERING_COUNT && COUNT(HAS_REPORTED) == MACHINE_COUNT)
#endif

#ifdef WITHOUT_PROMISE
#define MAY_PROMISE true
#else
#define MAY_PROMISE (self.promisedBallots < BALLOT_BIT(chosenEpoch) && chosenEpoch > self.epoch && self.log < EPOCH_ENTRY(chosenEpoch))
#endif

/* Phase 2 succeeds only if all reporters were still frozen when phase 1 ended. */
#ifdef WITHOUT_PHASE_TWO
#define IS_CONFIRMED true
#else
#define IS_CONFIRMED (COUNT(IS_STILL_FROZEN) == COUNT(HAS_REPORTED))
#endif

#ifdef WITHOUT_EPOCH_ENTRY_TO_CAMPAIGN
#define MAY_CAMPAIGN(machine) (machine.role >= INCOMING)
#else
#define MAY_CAMPAIGN(machine) (machine.role >= INCOMING && machine.log >= EPOCH_ENTRY(machine.epoch))
#endif

/* The admission entry follows the epoch entry, and all that the machine acknowledged under older IDs. */
#define HAS_REACHED_ADMISSION (self.log >= EPOCH_ENTRY(self.epoch) && \
  (!self.hasAcknowledged || self.epoch != COMMAND_EPOCH || (self.log & COMMAND)))

#ifdef WITHOUT_CATCH_UP_BEFORE_PROMOTION
#define MAY_PROMOTE true
#else
#define MAY_PROMOTE HAS_REACHED_ADMISSION
#endif

/* What a leader of chosenEpoch may know to be committed. Every entry but its own command is taken to be. */
#define COMMITTED_LOG (chosenEpoch == COMMAND_EPOCH && !isCommitted -> histories[chosenEpoch] & ~COMMAND : histories[chosenEpoch])
#ifdef WITHOUT_ORDER_OF_COMMITTED_ENTRIES
#define MAY_APPEND_COMMITTED true
#else
#define MAY_APPEND_COMMITTED (COMMITTED_LOG > self.log)
#endif

/* A change of configuration commits only with a majority of the old half. */
#define CAN_COMMIT_CHANGE (COUNT(IS_PEER_VOTER) >= MAJORITY)

inline discardIdentity() {
  self.role = RECOVERING;
  self.epoch = 0
}

inline restart() {
#ifdef WITHOUT_NEW_RAFT_ID
  if
  :: self.role == VOTER
  :: else -> discardIdentity()
  fi
#else
  discardIdentity()
#endif
}

inline beginEpochHistory(epoch, baseLog) {
  histories[epoch] = baseLog | EPOCH_ENTRY(epoch) | (epoch == COMMAND_EPOCH -> COMMAND : 0)
}

/* handlePrepare. A report that the proposer never counts equals a restart. */
inline freezeAndReport() {
  self.role = FROZEN;
  self.epoch = chosenEpoch;
  self.promisedBallots = self.promisedBallots | BALLOT_BIT(chosenEpoch);
  self.reportedBallots = self.reportedBallots | BALLOT_BIT(chosenEpoch);
  proposal.bestLog = (self.log > proposal.bestLog -> self.log : proposal.bestLog);
  proposal.completeCount = proposal.completeCount + (self.disk != INCOMPLETE);
  proposal.oldCount = proposal.oldCount + (self.disk == OLD)
}

inline endProposal(ballot) {
  proposals[ballot].bestLog = 0;
  proposals[ballot].completeCount = 0;
  proposals[ballot].oldCount = 0;
  for (i : 0 .. MACHINE_COUNT - 1) {
    machines[i].reportedBallots = machines[i].reportedBallots & ~BALLOT_BIT(ballot)
  }
}

/* A follower stores a prefix of the leader's log, from appends or a snapshot. */
inline replicatePrefix() {
  self.log = PREFIX(histories[self.epoch], chosenLength);
#ifdef WITHOUT_INCOMPLETE_UNTIL_ADMISSION
  self.disk = (self.disk == INCOMPLETE -> INTACT : self.disk)
#endif
}

#define IS_ELECTOR(machine) (IS_VOTER_OF(machine, machines[i].epoch) && machine.log <= machines[i].log)
#define IS_LIVE_PEER(machine) (IS_VOTER_OF(machine, k) || IS_FROZEN_UNDER(machine, k))

inline checkInvariants() {
  /* No acknowledged entry is lost: every later epoch and every electable leader holds it. */
  isCommitted = isCommitted || COUNT(HAS_ACKNOWLEDGED) >= MAJORITY;
  count = 0;
  for (i : COMMAND_EPOCH .. BALLOT_COUNT) {
    count = count + (histories[i] != 0 && !(histories[i] & COMMAND))
  }
  for (i : 0 .. MACHINE_COUNT - 1) {
    count = count + (MAY_CAMPAIGN(machines[i]) && machines[i].epoch >= COMMAND_EPOCH &&
      !(machines[i].log & COMMAND) && COUNT(IS_ELECTOR) >= MAJORITY)
  }
  isEntryLost = isCommitted && count > 0;
  assert(!isEntryLost);
#ifndef ONLY_LOST_ENTRY
  /* Two epochs never both commit: once an epoch begins, no older one has a quorum. */
  for (k : 0 .. BALLOT_COUNT - 1) {
    for (j : k + 1 .. BALLOT_COUNT) {
      hasTwoEpochs = histories[k] != 0 && histories[j] != 0 && COUNT(IS_LIVE_PEER) >= MAJORITY;
      assert(!hasTwoEpochs)
    }
  }
#endif
}

#define CANNOT_CONFIRM(machine) ((machine.reportedBallots & BALLOT_BIT(k)) && !IS_FROZEN_UNDER(machine, k))

/* A proposal fails if a reporter is no longer frozen. The model then forgets its
 * ballot and uses it again, so the number of failed proposals is not bounded. */
inline abortFailedProposals() {
#ifndef WITHOUT_PHASE_TWO
  for (k : 1 .. BALLOT_COUNT) {
    if
    :: COUNT(CANNOT_CONFIRM) > 0 ->
       endProposal(k);
       for (i : 0 .. MACHINE_COUNT - 1) {
         machines[i].promisedBallots = machines[i].promisedBallots & ~BALLOT_BIT(k);
         if
         :: IS_FROZEN_UNDER(machines[i], k) -> machines[i].role = RECOVERING; machines[i].epoch = 0
         :: else
         fi
       }
    :: else
    fi
  }
#endif
  skip
}

#define MAY_STILL_COUNT(machine) (k == COMMAND_EPOCH && !isCommitted && IS_LIVE_PEER(machine) && !machine.hasAcknowledged)

/* Merges states that differ only in what no later step can observe. */
inline mergeEquivalentStates() {
  /* In an epoch without a quorum, a member can only receive delayed entries. */
  for (k : 0 .. BALLOT_COUNT) {
    count = COUNT(IS_LIVE_PEER);
    for (i : 0 .. MACHINE_COUNT - 1) {
      if
      :: histories[k] != 0 && count < MAJORITY && machines[i].epoch == k && machines[i].role != RECOVERING && !MAY_STILL_COUNT(machines[i]) ->
         machines[i].role = (machines[i].log == histories[k] && !IS_DAMAGED(machines[i]) -> RECOVERING : LEARNER);
         machines[i].epoch = (machines[i].role == RECOVERING -> 0 : k)
      :: else
      fi
    }
  }
  /* A committed command precedes every later admission, as if each machine had acknowledged it. */
  for (i : 0 .. MACHINE_COUNT - 1) {
    machines[i].hasAcknowledged = machines[i].hasAcknowledged || isCommitted &&
      (machines[i].role == RECOVERING || machines[i].epoch != COMMAND_EPOCH || (machines[i].log & COMMAND))
  }
  /* A promise matters only while its ballot, or a lower one, is undecided. */
  for (k : 1 .. BALLOT_COUNT) {
    if
    :: histories[k] == 0 -> break
    :: else
    fi;
    for (i : 0 .. MACHINE_COUNT - 1) {
      machines[i].promisedBallots = machines[i].promisedBallots & ~BALLOT_BIT(k)
    }
  }
}

/* markCompleteAt, and the acknowledgement of the command. */
inline recordProgress() {
  self.disk = (self.role >= LEARNER && HAS_REACHED_ADMISSION -> INTACT : self.disk);
  self.hasAcknowledged = self.hasAcknowledged || IS_VOTER_OF(self, COMMAND_EPOCH) && (self.log & COMMAND)
}

/* Machines are interchangeable, so the search stores each state with its machines sorted. */
#define SORT_KEY(machine) (machine.role | machine.epoch << 3 | machine.log << 5 | machine.disk << 13 | \
  machine.hasAcknowledged << 15 | machine.promisedBallots << 16 | machine.reportedBallots << 20)
#define SWAP(field) temporary = machines[j].field; machines[j].field = machines[j - 1].field; machines[j - 1].field = temporary

inline sortMachines() {
  for (i : 1 .. MACHINE_COUNT - 1) {
    j = i;
    do
    :: j > 0 && SORT_KEY(machines[j]) < SORT_KEY(machines[j - 1]) ->
       SWAP(role); SWAP(epoch); SWAP(log); SWAP(disk); SWAP(hasAcknowledged); SWAP(promisedBallots); SWAP(reportedBallots);
       j--
    :: else -> break
    od
  }
}

active proctype runGroup() {
  d_step {
    beginEpochHistory(0, 0);
    for (i : 0 .. MACHINE_COUNT - 1) {
      machines[i].role = VOTER;
      machines[i].log = EPOCH_ENTRY(0)
    }
    skip
  }
  do
  :: atomic {
    if
    /* The step of a proposer. */
    :: select(chosenEpoch : 1 .. BALLOT_COUNT);
       if
       :: HAS_QUORUM && IS_CONFIRMED && IS_WITHIN_FAULT_MODEL -> /* decideEpoch */
          d_step { beginEpochHistory(chosenEpoch, proposal.bestLog); endProposal(chosenEpoch); skip }
       :: else -> goto reset
       fi
    /* Steps of a machine. */
    :: select(selected : 0 .. MACHINE_COUNT - 1);
       if
       :: selected > 0 && SORT_KEY(self) == SORT_KEY(machines[selected - 1]) -> goto reset /* The same steps again. */
       :: else
       fi;
       if
       :: self.role != RECOVERING -> restart() /* Also a frozen replica's timeout. */
       :: MAY_DAMAGE -> d_step { discardIdentity(); self.disk = INCOMPLETE; self.log = 0; self.promisedBallots = 0 }
       :: MAY_DAMAGE -> /* An old disk holds any prefix of any history. */
          select(chosenEpoch : 0 .. BALLOT_COUNT);
          if
          :: histories[chosenEpoch] != 0 -> self.log = histories[chosenEpoch] & (2 * EPOCH_ENTRY(chosenEpoch) - 1)
          :: chosenEpoch == COMMAND_EPOCH && histories[chosenEpoch] != 0 -> self.log = histories[chosenEpoch]
          :: else -> goto reset
          fi;
          d_step { restart(); self.disk = OLD; self.promisedBallots = 0 }

       :: select(chosenEpoch : 0 .. BALLOT_COUNT);
          if
          :: histories[chosenEpoch] == 0 && !HAS_REPORTED(self) && MAY_PROMISE -> d_step { freezeAndReport() }
          :: self.role == RECOVERING && COUNT(IS_CHOSEN_VOTER) >= MAJORITY -> /* planAddition */
             self.role = LEARNER;
             self.epoch = chosenEpoch
          :: else -> goto reset
          fi
       :: self.role == RECOVERING && self.log != 0 -> /* appendCommittedEntries; the sender's epoch may have ended. */
          select(chosenEpoch : 0 .. BALLOT_COUNT);
          select(chosenLength : 1 .. 2 * BALLOT_COUNT + 2);
          if
          :: (COMMITTED_LOG >> (chosenLength - 1) & 1) && MAY_APPEND_COMMITTED &&
             PREFIX(self.log, chosenLength) != PREFIX(COMMITTED_LOG, chosenLength) ->
             self.log = PREFIX(COMMITTED_LOG, chosenLength)
          :: else -> goto reset
          fi
       :: self.role == FROZEN && histories[self.epoch] != 0 -> self.role = VOTER /* handleBegin */

       :: self.role == LEARNER && MAY_PROMOTE && CAN_COMMIT_CHANGE -> self.role = INCOMING /* planPromotion */
       :: self.role == INCOMING && CAN_COMMIT_CHANGE -> self.role = VOTER /* Leave the joint configuration. */
       :: self.role >= LEARNER && self.log != histories[self.epoch] ->
          select(chosenLength : 1 .. 2 * BALLOT_COUNT + 2);
          if
          :: (histories[self.epoch] >> (chosenLength - 1) & 1) &&
             PREFIX(self.log, chosenLength) != PREFIX(histories[self.epoch], chosenLength) -> replicatePrefix()
          :: else -> goto reset
          fi
       fi
    fi;
    d_step { recordProgress(); checkInvariants(); abortFailedProposals(); mergeEquivalentStates(); sortMachines(); skip }
reset:
    selected = 0; chosenEpoch = 0; chosenLength = 0
  }
  od
}
