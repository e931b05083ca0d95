/*
 * The configuration with which a member resumes (internal/protocol/replica/recovery/restart_record.go).
 * models/README.md gives the bounds.
 *
 * One leader appends two configuration entries, each of which adds a voter, and then a command.
 * Configuration k has the first 3 + k machines. A member applies an entry once it knows that the
 * entry is committed, and a restart loses that knowledge. Each WITHOUT_ macro removes one safeguard.
 */

#define MACHINE_COUNT 5
#define CHANGE_COUNT 2
#define LAST_INDEX 3
#define VOTER_COUNT(configuration) (3 + (configuration))
#define LESSER(a, b) ((a) < (b) -> (a) : (b))
#define CHANGES_UP_TO(index) LESSER(index, CHANGE_COUNT)

typedef Machine {
  byte lastIndex, commitIndex;
  byte configuration; /* The one in effect, and in the record. */
  bool isGone /* It has restarted without a record, so its Raft ID never acts again. */
}

Machine machines[MACHINE_COUNT];
byte leaderCommitIndex;
byte selected; /* The parameter of one step; 0 between steps. */
hidden byte i, j, count, isEntryLost;

#define self machines[selected]

#ifdef WITHOUT_ERASURE_WHILE_TWO_BEHIND
#define HAS_RECORD true
#else
#define HAS_RECORD (CHANGES_UP_TO(self.lastIndex) - self.configuration < 2)
#endif

/* The leader appends an entry only once it has applied the one before it. */
inline advanceCommitIndex() {
  count = 0;
  for (i : 0 .. VOTER_COUNT(CHANGES_UP_TO(leaderCommitIndex)) - 1) {
    count = count + (machines[i].lastIndex > leaderCommitIndex)
  }
  leaderCommitIndex = leaderCommitIndex + (2 * count > VOTER_COUNT(CHANGES_UP_TO(leaderCommitIndex)))
}

/* No member that lacks a committed entry can win. Raft does not campaign with a committed change that it has not applied. */
inline checkCandidates() {
  for (i : 0 .. MACHINE_COUNT - 1) {
    count = 0;
    for (j : 0 .. VOTER_COUNT(machines[i].configuration) - 1) {
      count = count + (!machines[j].isGone && machines[j].lastIndex <= machines[i].lastIndex)
    }
    isEntryLost = !machines[i].isGone && i < VOTER_COUNT(machines[i].configuration) &&
      CHANGES_UP_TO(machines[i].commitIndex) <= machines[i].configuration &&
      2 * count > VOTER_COUNT(machines[i].configuration) && machines[i].lastIndex < leaderCommitIndex;
    assert(!isEntryLost)
  }
  skip
}

active proctype runGroup() {
  do
  :: atomic {
    select(selected : 0 .. MACHINE_COUNT - 1);
    if
    :: d_step { advanceCommitIndex() }
    /* An append carries a commit index that covers the entry before it. */
    :: !self.isGone && self.lastIndex <= leaderCommitIndex && self.lastIndex < LAST_INDEX ->
       self.commitIndex = self.lastIndex; self.lastIndex++
    :: !self.isGone && self.commitIndex < LESSER(self.lastIndex, leaderCommitIndex) -> self.commitIndex++
    :: !self.isGone && self.configuration < CHANGES_UP_TO(self.commitIndex) -> self.configuration++
    /* A restart. The stored state may be at index 0. */
    :: !self.isGone ->
       self.isGone = !HAS_RECORD;
#ifdef WITHOUT_APPLIED_CONFIGURATION
       self.configuration = 0;
#endif
       self.commitIndex = 0
    fi;
    d_step {
      checkCandidates();
      /* A commit index matters only by the changes that it shows beyond the configuration in effect. */
      self.commitIndex = (self.isGone -> 0 : CHANGES_UP_TO(self.commitIndex));
      self.commitIndex = (self.commitIndex < self.configuration -> self.configuration : self.commitIndex);
      selected = 0
    }
  }
  od
}
