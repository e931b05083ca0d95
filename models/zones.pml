/*
 * The voters of one group while zones are lost and return (internal/protocol/topology/non_voter.go and
 * internal/protocol/replica/membership/plan.go). recovery.pml covers the cold start of four voters.
 *
 * A set of machines is a bit mask. Machines 0 to 2 are in zone a, 3 to 5 in zone b, and 6 and 7 in zone c.
 * The leader may follow any target that the control group could ever have published, so the search covers every
 * stale target, cancelled move and change of either leader.
 */

#define MACHINE_COUNT 8
#define REPLICA_COUNT 5
#define BIT(machine) (1 << (machine))
#define ZONE(index) ((7 << (3 * (index))) & 255)
#define ZONE_OF(machine) ZONE((machine) / 3)
#define SIZE(set) sizes[(set) & 255]
#define IS_MAJORITY(set, voters) (2 * SIZE((set) & (voters)) > SIZE(voters))
#define IS_QUORUM(set) (IS_MAJORITY(set, voters) && (outgoing == 0 || IS_MAJORITY(set, outgoing)))
#define IS_SPREAD(set) (!IS_MAJORITY(ZONE(0), set) && !IS_MAJORITY(ZONE(1), set) && !IS_MAJORITY(ZONE(2), set))

/* mayTakeVote and assignVotes: the voters of a target. */
#ifdef WITHOUT_NON_VOTER
#define IS_TARGET(set) (SIZE(set) == REPLICA_COUNT && SIZE((set) & ZONE(0)) <= 3 && SIZE((set) & ZONE(1)) <= 3)
#else
#ifdef WITH_THREE_VOTERS
#define IS_TARGET(set) (SIZE(set) >= 3 && SIZE(set) <= REPLICA_COUNT && SIZE((set) & ZONE(0)) <= 2 && SIZE((set) & ZONE(1)) <= 2)
#else
#define IS_TARGET(set) (SIZE(set) >= REPLICA_COUNT - 1 && SIZE(set) <= REPLICA_COUNT && IS_SPREAD(set))
#endif
#endif

/* hasRoomInZone. */
#ifdef WITHOUT_LEADER_CHECK
#define HAS_ROOM(set) true
#else
#define HAS_ROOM(set) (SIZE((set) & ZONE_OF(learner)) <= SIZE(target & ZONE_OF(learner)))
#endif

/* outgoing is 0 unless the configuration is joint. holders have synced the one command that the model follows. */
byte voters = BIT(0) | BIT(1) | BIT(3) | BIT(4) | BIT(6), outgoing, holders;
bool isCommitted;
/* The parameters of one step; 0 between steps. */
byte target, learner, replaced;
hidden byte sizes[256], isInOneZone, isEntryLost;
hidden short i;

/* A configuration entry follows the command in the log, so the quorum that commits it holds the command too. */
#define CAN_COMMIT_CHANGE (!isCommitted || IS_QUORUM(holders))

inline enterJoint(next) {
  outgoing = voters;
  voters = next
}

inline checkDurability() {
  isInOneZone = isCommitted && ((holders & ~ZONE(0)) == 0 || (holders & ~ZONE(1)) == 0 || (holders & ~ZONE(2)) == 0);
  assert(!isInOneZone);
  /* Once a zone's disks are empty, the others' are what an election or a cold start of this configuration reads. */
  for (i : 0 .. 2) {
    isEntryLost = isCommitted && (holders & ~ZONE(i) & (voters | outgoing)) == 0;
    assert(!isEntryLost)
  }
  skip
}

active proctype runGroup() {
  d_step {
    for (i : 1 .. 255) { sizes[i] = sizes[i / 2] + i % 2 }
    skip
  }
  do
  :: atomic {
    if
    :: select(learner : 0 .. MACHINE_COUNT - 1); holders = holders | BIT(learner)
    :: !isCommitted && IS_QUORUM(holders) -> isCommitted = true
    /* A replaced machine deletes its data. */
    :: outgoing != 0 && CAN_COMMIT_CHANGE -> outgoing = 0; holders = holders & voters
#ifdef WITHOUT_COMMIT_IN_BOTH_HALVES
    :: outgoing != 0 -> outgoing = 0; holders = holders & voters
#endif
    :: outgoing == 0 && CAN_COMMIT_CHANGE ->
       do
       :: target < 255 -> target++
       :: break
       od;
       if
       :: IS_TARGET(target) ->
          select(learner : 0 .. MACHINE_COUNT - 1);
          select(replaced : 0 .. MACHINE_COUNT - 1);
          if
          /* chooseRemainingVoters. */
          :: SIZE(voters) == SIZE(target) + 1 && (voters & ~target & BIT(replaced)) -> enterJoint(voters & ~BIT(replaced))
          /* planReplacement. */
          :: SIZE(voters) + 1 == SIZE(target) && (target & ~voters & BIT(learner)) && HAS_ROOM(voters | BIT(learner)) ->
             enterJoint(voters | BIT(learner))
          :: (target & ~voters & BIT(learner)) && (voters & ~target & BIT(replaced)) &&
             (learner / 3 == replaced / 3 || HAS_ROOM((voters | BIT(learner)) & ~BIT(replaced))) ->
             enterJoint((voters | BIT(learner)) & ~BIT(replaced))
          :: else
          fi
       :: else
       fi
    fi;
    target = 0; learner = 0; replaced = 0;
    d_step { checkDurability() }
  }
  od
}
