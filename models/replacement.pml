/*
 * The choice of machines for a cold start while a group replaces them
 * (internal/protocol/replica/recovery/machines.go). recovery.pml covers the cold start itself.
 *
 * Set k holds the machines k to k + VOTER_COUNT - 1. For each k the log has a
 * command, the entry that makes sets k and k + 1 joint, and the one that leaves.
 * Configuration 2k is set k, and 2k + 1 is that joint configuration.
 */

#ifndef VOTER_COUNT
#define VOTER_COUNT 3
#endif
#ifndef REPLACEMENT_COUNT
#define REPLACEMENT_COUNT 3
#endif
#define MACHINE_COUNT (VOTER_COUNT + REPLACEMENT_COUNT)
#define MAJORITY (VOTER_COUNT / 2 + 1)
#define MINORITY (VOTER_COUNT - MAJORITY)
#define MAX_INDEX (3 * REPLACEMENT_COUNT + 1)

#define IS_JOINT_ENTRY(index) ((index) % 3 == 2)
#define IS_LEAVE_ENTRY(index) ((index) % 3 == 0)
#define IS_IN_SET(machine, set) ((machine) >= (set) && (machine) < (set) + VOTER_COUNT)
/* The configuration once index has committed. */
#define COMMITTED_CONFIGURATION(index) (2 * ((index) / 3) + IS_JOINT_ENTRY(index))
/* learnFromEntries: the configuration that a log shows by itself. */
#ifdef WITHOUT_COMMIT_BEFORE_LEAVING
#define APPENDED_CONFIGURATION(index) COMMITTED_CONFIGURATION(index)
#else
#define APPENDED_CONFIGURATION(index) (COMMITTED_CONFIGURATION(index) - ((index) > 2 && !IS_JOINT_ENTRY(index)))
#endif
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A machine's answer to a cold start. */
#define NONE 0
#define INCOMPLETE 1
#define COMPLETE 2

byte logs[MACHINE_COUNT];
bool isRetired[MACHINE_COUNT], isAborted;
byte lastIndex, commitIndex;
/* The parameters of one step; 0 between steps. */
byte selected, configuration, faultCount, bestLog, answers[MACHINE_COUNT];
hidden byte i, count, answerCount, isSatisfied, isEntryLost;

inline requireMajority(set, index) {
  count = 0;
  for (i : (set) .. (set) + VOTER_COUNT - 1) { count = count + (logs[i] >= (index)) }
  isSatisfied = isSatisfied && count >= MAJORITY
}

/* isQuorum. */
inline requireQuorum(set) {
  count = 0;
  answerCount = 0;
  for (i : (set) .. (set) + VOTER_COUNT - 1) {
    count = count + (answers[i] == COMPLETE);
    answerCount = answerCount + (answers[i] != NONE)
  }
  isSatisfied = isSatisfied && (count > MAJORITY || count == MAJORITY && answerCount == VOTER_COUNT)
}

/* What an undamaged machine knows at least. A retired one has heard of a set without it. */
#ifdef WITHOUT_METADATA_AFTER_RETIREMENT
#define KNOWN(machine) (isRetired[machine] -> 0 : APPENDED_CONFIGURATION(logs[machine]))
#else
#define KNOWN(machine) (isRetired[machine] -> 2 * ((machine) + 1) : APPENDED_CONFIGURATION(logs[machine]))
#endif
#ifdef WITHOUT_REFUSAL
#define REFUSES(machine) false
#else
#define REFUSES(machine) (KNOWN(machine) > configuration)
#endif
#ifdef WITHOUT_BOTH_HALVES
#define FIRST_SET ((configuration + 1) / 2)
#else
#define FIRST_SET (configuration / 2)
#endif

/* Tries a cold start in any configuration that some machine may know, and discards its effects. */
inline checkColdStart() {
  select(configuration : 0 .. MAX(COMMITTED_CONFIGURATION(commitIndex), APPENDED_CONFIGURATION(lastIndex)));
  for (selected : FIRST_SET .. (configuration + 1) / 2 + VOTER_COUNT - 1) {
    if
    :: REFUSES(selected) -> isAborted = true /* handleReport. A refusal that is lost counts as silence. */
    :: !REFUSES(selected) ->
       answers[selected] = (isRetired[selected] || selected >= VOTER_COUNT && logs[selected] == 0 -> INCOMPLETE : COMPLETE);
       bestLog = MAX(bestLog, logs[selected])
    /* Silent, empty, or an old disk that holds and knows nothing. */
    :: faultCount < MINORITY -> faultCount++
    :: faultCount < MINORITY -> faultCount++; answers[selected] = INCOMPLETE
    :: faultCount < MINORITY -> faultCount++; answers[selected] = COMPLETE
    fi
  }
  selected = 0;
  d_step {
    isSatisfied = !isAborted;
    requireQuorum(FIRST_SET);
    requireQuorum((configuration + 1) / 2);
    isEntryLost = isSatisfied && bestLog < commitIndex;
    assert(!isEntryLost);
    for (i : 0 .. MACHINE_COUNT - 1) { answers[i] = NONE }
    skip
  }
}

active proctype runGroup() {
  do
  :: atomic {
    if
    /* A change of configuration waits for the previous one, and a swap for its learner. */
    :: lastIndex < MAX_INDEX &&
       (!IS_LEAVE_ENTRY(lastIndex + 1) || commitIndex == lastIndex) &&
       (!IS_JOINT_ENTRY(lastIndex + 1) || commitIndex + 1 >= lastIndex && logs[lastIndex / 3 + VOTER_COUNT] >= MAX(commitIndex, 1)) ->
       lastIndex++
    :: commitIndex < lastIndex ->
       d_step {
         isSatisfied = true;
         requireMajority(commitIndex / 3, commitIndex + 1);
         requireMajority(commitIndex / 3 + IS_LEAVE_ENTRY(commitIndex + 1), commitIndex + 1);
         commitIndex = commitIndex + isSatisfied
       }
    :: select(selected : 0 .. MACHINE_COUNT - 1);
       if
       :: !isRetired[selected] && logs[selected] < lastIndex && (IS_IN_SET(selected, commitIndex / 3) || IS_IN_SET(selected, commitIndex / 3 + 1)) ->
          logs[selected]++
       :: selected < commitIndex / 3 -> isRetired[selected] = true; logs[selected] = 0
       :: else
       fi
    :: checkColdStart()
    fi;
    selected = 0; configuration = 0; faultCount = 0; bestLog = 0; isAborted = false
  }
  od
}
