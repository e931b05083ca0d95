/*
 * The receipt of one command over a home, a middle partition and a decider, with restores.
 * models/README.md lists the assertions and the abstractions.
 */

#ifndef RESTORE_COUNT
#define RESTORE_COUNT 2
#endif

#define HOME 0
#define MIDDLE 1
#define DECIDER 2

/* The log of the home and of the middle partition: the prepare, which locks, and the outcome. */
#define PREPARED 1
#define FINISHED 2
/* The log of the decider: the entry that ends the attempt, and one of another command. */
#define DECIDED 1
#define LAST_INDEX 2

#define NO_ANSWER 0
#define TOO_OLD 1
#define RECEIPT(partition, epoch, treeSize) (2 + 32 * (partition) + 4 * (epoch) + (treeSize))
#define IS_RECEIPT(answer) ((answer) > TOO_OLD)

byte epoch;
byte releasedIndex[3];
/* The answer in the decider's first entry, which is executed before it is released. */
byte decision;
/* The home's dedup record. */
byte record;

/* The client: its first receipt, whether a restore has discarded that decision, and its session token. */
byte firstReceipt;
bool isDiscarded;
byte token[3];
bool isSessionLost;

bool isSecondReceipt, isFalseRefusal, isReceiptLost, isStaleRead;

#ifdef WITHOUT_FIXED_TREE_SIZE
#define OUTCOME (decision + (decision > TOO_OLD) * (releasedIndex[DECIDER] - DECIDED))
#else
#define OUTCOME decision
#endif

#ifdef WITHOUT_RELEASE_BEFORE_OUTCOME
#define IS_OUTCOME_SENT (decision != NO_ANSWER)
#else
#define IS_OUTCOME_SENT (releasedIndex[DECIDER] >= DECIDED)
#endif

#define IS_ACKNOWLEDGED (firstReceipt != NO_ANSWER && !isDiscarded)

inline answerClient(answer, homeIndex) {
  if
  :: IS_RECEIPT(answer) ->
    isSecondReceipt = firstReceipt != NO_ANSWER && (firstReceipt != answer || isDiscarded);
    assert(!isSecondReceipt);
    firstReceipt = answer;
    token[HOME] = homeIndex;
#ifndef WITHOUT_PREPARES_IN_TOKEN
    token[MIDDLE] = PREPARED;
#endif
    token[DECIDER] = DECIDED;
    isSessionLost = false
  :: else ->
    /* The sender may now submit the command under a new ID. */
    isFalseRefusal = IS_RECEIPT(decision);
    assert(!isFalseRefusal)
  fi
}

/* A replica that has applied appliedIndex answers a read, unless the entity is locked there. */
inline readEntity(partition, appliedIndex) {
#ifdef WITHOUT_WAIT_FOR_LOCK
  isStaleRead = appliedIndex < (partition == DECIDER -> DECIDED : FINISHED);
#else
  isStaleRead = appliedIndex < (partition == DECIDER -> DECIDED : PREPARED);
#endif
  assert(!isStaleRead)
}

inline cutLog(partition, minIndex) {
  do
  :: releasedIndex[partition] > minIndex -> releasedIndex[partition]--
  :: break
  od;
  isSessionLost = isSessionLost || token[partition] > releasedIndex[partition]
}

/* Any consistent cut: each kept entry keeps the entry that sent its message. */
inline restoreCluster() {
  cutLog(HOME, PREPARED);
  cutLog(MIDDLE, PREPARED);
#ifdef WITHOUT_CONSISTENT_CUT
  cutLog(DECIDER, 0);
#else
  cutLog(DECIDER, (releasedIndex[HOME] == FINISHED || releasedIndex[MIDDLE] == FINISHED -> DECIDED : 0));
#endif
  cutLog(MIDDLE, (releasedIndex[DECIDER] > 0 -> PREPARED : 0));
  cutLog(HOME, (releasedIndex[MIDDLE] > 0 -> PREPARED : 0));
  epoch++;
  record = (releasedIndex[HOME] == FINISHED -> record : NO_ANSWER);
  decision = (releasedIndex[DECIDER] >= DECIDED -> decision : NO_ANSWER);
  isDiscarded = isDiscarded || firstReceipt != NO_ANSWER && decision == NO_ANSWER
}

active proctype runCluster() {
  byte partition, index;
end:
  do
  :: atomic { releasedIndex[HOME] == 0 && epoch == 0 -> releasedIndex[HOME] = PREPARED }
  :: atomic { releasedIndex[HOME] == 0 && epoch > 0 -> answerClient(TOO_OLD, 0) }
  :: atomic { releasedIndex[HOME] > 0 && releasedIndex[MIDDLE] == 0 -> releasedIndex[MIDDLE] = PREPARED }

  :: atomic {
      releasedIndex[MIDDLE] > 0 && decision == NO_ANSWER ->
#ifdef WITHOUT_FENCE
      decision = RECEIPT(DECIDER, epoch, DECIDED)
#else
      decision = (epoch == 0 -> RECEIPT(DECIDER, epoch, DECIDED) : TOO_OLD)
#endif
    }
  :: atomic { decision != NO_ANSWER && releasedIndex[DECIDER] < LAST_INDEX -> releasedIndex[DECIDER]++ }
  /* A new leader of the decider truncates the entry. */
  :: atomic {
      decision != NO_ANSWER && releasedIndex[DECIDER] == 0 ->
      decision = NO_ANSWER;
      isReceiptLost = IS_ACKNOWLEDGED;
      assert(!isReceiptLost)
    }

#ifndef WITHOUT_DECIDER_RECEIPT
  /* The home's leader answers when the outcome arrives, and may fail before it has logged that. */
  :: atomic { releasedIndex[HOME] == PREPARED && IS_OUTCOME_SENT && IS_RECEIPT(decision) -> answerClient(OUTCOME, PREPARED) }
#endif
  :: atomic { releasedIndex[MIDDLE] == PREPARED && releasedIndex[DECIDER] >= DECIDED -> releasedIndex[MIDDLE] = FINISHED }
  :: atomic {
      releasedIndex[HOME] == PREPARED && releasedIndex[DECIDER] >= DECIDED ->
      releasedIndex[HOME] = FINISHED;
#if defined(WITHOUT_DECIDER_RECEIPT)
      record = (IS_RECEIPT(decision) -> RECEIPT(HOME, epoch, FINISHED) : decision)
#elif defined(WITHOUT_VERBATIM_RECORD)
      record = (IS_RECEIPT(decision) -> RECEIPT(DECIDER, epoch, DECIDED) : decision)
#elif defined(WITH_FENCE_ON_OUTCOME)
      record = (epoch == 0 -> decision : TOO_OLD)
#else
      record = OUTCOME
#endif
    }
  :: atomic { record != NO_ANSWER -> answerClient(record, FINISHED) }

  /* A strong read runs on the leader, and a session read on any replica that has reached the token. */
  :: atomic {
      IS_ACKNOWLEDGED && releasedIndex[DECIDER] > 0 ->
      select(partition : HOME .. DECIDER);
      index = releasedIndex[partition];
      do
      :: !isSessionLost && index > token[partition] -> index--
      :: break
      od;
      readEntity(partition, index);
      partition = 0;
      index = 0
    }

  :: atomic { epoch < RESTORE_COUNT -> restoreCluster() }
  od
}
