/*
 * Cross-partition commit (internal/core). models/README.md gives the bounds and
 * the argument for each abstraction.
 *
 * Each step is one log entry of one partition. A partition has one entity, whose
 * value is the set of commands that have written it. A handler adds its command
 * to every value that it has read, so a lost update appears as a lost half.
 *
 * WITH_LOSS lets one partition lose any suffix of its log, once. Each WITHOUT_
 * macro removes one safeguard.
 */

#ifndef PARTITION_COUNT
#define PARTITION_COUNT 3 /* 2 or 3. */
#endif
#ifndef TRY_COUNT
#define TRY_COUNT 4 /* Submissions that change the state, of both commands together. At most 4. */
#endif
#define COMMAND_COUNT 2
#define MAX_MESSAGE_COUNT (2 * TRY_COUNT)
#define NONE 3
#define BIT(index) (1 << (index))

/* The kind of a message, and the content of a dedup record (0 if there is none). */
#define PREPARE 0
#define COMMITTED 1
#define CONFLICT 2
#define MISSING_READ 3
#define TOO_OLD 4

/* The route is home, extra, decider. The extra entity is declared, or the handler may discover it. */
typedef Command {
  byte home;
  byte extra;
  byte decider;
  bit isExtraDeclared;
  bit isIssued;
  byte writtenPartitions /* By the handler's one committed run, even if that is lost. */
}

typedef Message {
  unsigned kind : 3;
  unsigned command : 1; /* Of an outcome, the protocol uses only its home. */
  unsigned attemptNumber : 5;
  unsigned hasExtra : 1;
  unsigned rows : 6; /* Two bits for each partition: fetched values, or writes. */
  unsigned receivedCount : 4; /* The oldest Received cursor that a batch with this message can carry. */
  unsigned receivedHistory : 2
}

/* A cursor is a count and the history that it refers to. Comparing those
 * histories' messages stands for comparing running hashes. */
typedef Channel {
  Message sent[MAX_MESSAGE_COUNT];
  byte sentCount;
  byte receivedCount;
  byte receivedHistory /* Also Channel.PeerEpoch. */
}

typedef History {
  byte value;
  byte lockOwner; /* 1 + the command, or 0. */
  byte heldAttempts[COMMAND_COUNT]; /* Attempt numbers, or 0. */
  Message waiters[COMMAND_COUNT]; /* Prepares that wait for the lock. attemptNumber is 0 if there is none. */
  byte dedupRecords[COMMAND_COUNT];
  byte lastAttemptNumber;
  byte fencedCommands;
  bit isHalted;
  Channel channels[PARTITION_COUNT]
}

/* Partition p begins with histories[p]. The last element is a copy of one of them,
 * which replaces it at the loss. The lost history's batches can still arrive. */
#define RESTORED PARTITION_COUNT
#ifdef WITH_LOSS
History histories[PARTITION_COUNT + 1];
#else
History histories[PARTITION_COUNT];
#endif
Command commands[COMMAND_COUNT];
byte copiedPartition = NONE;
byte lostPartition = NONE;
byte tryCount;
bit olderCommand;

/* The parameters of one step; 0 between steps. */
byte partition, peer, senderHistory, messageIndex, command;
bit needsExtra;
hidden byte i, p, q, kind, attemptNumber, hasExtra, rows, target, sequence, heldCommand, appliedPartitions;
hidden byte isMismatch, isSettled, isSecondRun, isWrongAnswer, isHalfApplied, isLockLeft, isFalseHalt;
hidden byte isResumed, isTimedOut, isOldestAborted

#define CURRENT(index) ((index) == lostPartition -> RESTORED : (index))
#define self histories[CURRENT(partition)]
#define call commands[command]
#define channel self.channels[peer]
#define incoming histories[senderHistory].channels[partition].sent[messageIndex]
#define outgoing self.channels[target].sent[sequence]
#define ROW(index) (rows >> (2 * (index)) & 3)

#ifdef WITHOUT_FENCE
#define IS_BEFORE_FENCE false
#else
#define IS_BEFORE_FENCE (self.fencedCommands & BIT(command))
#endif

#ifdef WITHOUT_FENCE_ON_WHOLE_ROUTE
#define CHECKS_FENCE (partition == call.decider)
#elif defined(WITHOUT_FENCE_ON_RESUMPTION)
#define CHECKS_FENCE (!isResumed)
#else
#define CHECKS_FENCE true
#endif

#ifdef WITHOUT_LOCKS
#define IS_LOCKED false
#else
#define IS_LOCKED (self.lockOwner != 0)
#endif

/* A command waits for a younger one, and for the lock of its own previous attempt. */
#ifdef WITHOUT_WAITING
#define MAY_WAIT(waiter) false
#elif defined(WITHOUT_WAIT_ORDER)
#define MAY_WAIT(waiter) IS_LOCKED
#else
#define MAY_WAIT(waiter) (IS_LOCKED && ((waiter) == olderCommand || self.lockOwner == 1 + (waiter)))
#endif
#define IS_WAITING(waiter) (self.waiters[waiter].attemptNumber != 0)
#define IS_READY(waiter) (IS_WAITING(waiter) && !MAY_WAIT(waiter))

#ifdef WITHOUT_DEDUP
#define HAS_EARLIER_RESULT (self.heldAttempts[command] != 0 || IS_BEFORE_FENCE)
#else
#define HAS_EARLIER_RESULT (self.heldAttempts[command] != 0 || self.dedupRecords[command] != 0 || IS_BEFORE_FENCE)
#endif

#define IS_READ_MISSING (needsExtra && !hasExtra && call.extra != NONE)

inline sendMessage(receiver) {
  target = receiver;
  sequence = self.channels[target].sentCount;
  outgoing.kind = kind;
  outgoing.command = command;
  outgoing.attemptNumber = attemptNumber;
  outgoing.hasExtra = (kind == PREPARE && hasExtra);
  outgoing.rows = (kind == PREPARE -> rows : (kind == COMMITTED -> rows & 3 << (2 * target) : 0));
#ifdef WITH_LOSS
  outgoing.receivedCount = self.channels[target].receivedCount;
  outgoing.receivedHistory = self.channels[target].receivedHistory;
#endif
  self.channels[target].sentCount++
}

/* Sets kind to CONFLICT if the local entity is locked. A home that also decides takes no lock. */
inline passAttempt() {
  kind = (partition != call.decider && IS_LOCKED -> CONFLICT : PREPARE);
  if
  :: kind == PREPARE ->
     if
     :: partition != call.decider -> self.lockOwner = 1 + command; rows = rows | self.value << (2 * partition)
     :: else
     fi;
     self.heldAttempts[command] = attemptNumber;
     if
     :: partition == call.home && hasExtra -> sendMessage(call.extra)
     :: else -> sendMessage(call.decider)
     fi
  :: else
  fi
}

inline beginAttempt() {
  attemptNumber = self.lastAttemptNumber + 1;
  rows = 0;
  passAttempt();
  self.lastAttemptNumber = self.lastAttemptNumber + (kind == PREPARE)
}

/* Runs the handler on the decider, and sets kind and rows to the outcome. */
inline decide() {
  kind = (IS_LOCKED -> CONFLICT : (IS_READ_MISSING -> MISSING_READ : COMMITTED));
  if
  :: kind == COMMITTED ->
     isSecondRun = call.writtenPartitions != 0;
     assert(!isSecondRun);
     call.writtenPartitions = BIT(call.home) | BIT(call.decider) | (hasExtra -> BIT(call.extra) : 0);
     rows = rows | self.value << (2 * partition);
     for (i : 0 .. PARTITION_COUNT - 1) { rows = rows | BIT(command) << (2 * i) }
     self.value = ROW(partition)
  :: else
  fi
}

inline removeHold(holder) {
  self.heldAttempts[holder] = 0;
  self.lockOwner = (self.lockOwner == 1 + holder -> 0 : self.lockOwner)
}

inline finishAttempt() {
  kind = (kind == MISSING_READ && IS_READY(1 - command) -> CONFLICT : kind);
  kind = (kind == MISSING_READ && IS_BEFORE_FENCE -> TOO_OLD : kind);
  if
  :: kind == MISSING_READ -> hasExtra = true; beginAttempt()
  :: kind == COMMITTED || kind == TOO_OLD -> self.dedupRecords[command] = kind
  :: else
  fi
}

inline applyOutcome() {
  heldCommand = NONE;
  for (i : 0 .. COMMAND_COUNT - 1) {
    heldCommand = (commands[i].home == call.home && self.heldAttempts[i] == attemptNumber -> i : heldCommand)
  }
  if
  :: heldCommand != NONE ->
     isWrongAnswer = heldCommand != command && kind == COMMITTED;
     assert(!isWrongAnswer);
     command = heldCommand;
     removeHold(command);
     self.value = (kind == COMMITTED -> ROW(partition) : self.value);
     if
     :: partition == call.home -> finishAttempt()
     :: else
     fi
  :: else
  fi
}

inline distributeOutcome() {
  if
#ifndef WITHOUT_OUTCOME_TO_EVERY_HOLDER
  :: hasExtra && partition != call.extra -> sendMessage(call.extra)
#else
  :: hasExtra && partition != call.extra && kind == COMMITTED -> sendMessage(call.extra)
#endif
  :: else
  fi;
  if
  :: partition == call.home -> applyOutcome()
  :: else -> sendMessage(call.home)
  fi
}

inline applyPrepare() {
  if
  :: CHECKS_FENCE && IS_BEFORE_FENCE -> kind = TOO_OLD
  :: else ->
     if
     :: partition == call.decider -> decide()
     :: else -> passAttempt()
     fi
  fi;
  if
  :: kind == CONFLICT && !isTimedOut && MAY_WAIT(command) && !IS_WAITING(command) ->
     self.waiters[command].attemptNumber = attemptNumber;
     self.waiters[command].hasExtra = hasExtra;
     self.waiters[command].rows = rows;
     kind = PREPARE
  :: else
  fi;
  isOldestAborted = kind == CONFLICT && command == olderCommand && !isTimedOut && !IS_WAITING(command);
  assert(!isOldestAborted);
  if
  :: kind != PREPARE -> distributeOutcome()
  :: else
  fi
}

inline resumeWaiter() {
  attemptNumber = self.waiters[command].attemptNumber;
  hasExtra = self.waiters[command].hasExtra;
  rows = self.waiters[command].rows;
  self.waiters[command].attemptNumber = 0;
  self.waiters[command].hasExtra = 0;
  self.waiters[command].rows = 0;
  isResumed = true;
  applyPrepare();
  isResumed = false
}

inline resumeWaiters() {
  do
  :: IS_READY(0) || IS_READY(1) ->
     command = (IS_READY(olderCommand) -> olderCommand : 1 - olderCommand);
     resumeWaiter()
  :: else -> break
  od;
  skip
}

/* The first try of a command, a client's retry, or the leader's retry after a conflict. */
inline applyCommand() {
  call.isIssued = true;
  hasExtra = call.isExtraDeclared;
  rows = 0;
  kind = MISSING_READ;
  if
  :: call.decider == partition ->
     decide();
     self.dedupRecords[command] = (kind == COMMITTED -> COMMITTED : 0);
     hasExtra = true
  :: else
  fi;
  if
  :: kind == MISSING_READ -> beginAttempt()
  :: else
  fi;
  tryCount = tryCount + (kind != CONFLICT)
}

/* Sets isMismatch unless two histories agree on their first count messages to receiver. */
#define MESSAGE(history, receiver) histories[history].channels[receiver].sent[i]
#define DIFFERS(field, first, second, receiver) (MESSAGE(first, receiver).field != MESSAGE(second, receiver).field)

inline compareCursors(first, second, receiver, count) {
  isMismatch = isMismatch || count > histories[first].channels[receiver].sentCount;
#ifndef WITHOUT_RUNNING_HASH
  for (i : 0 .. count - 1) {
    isMismatch = isMismatch || DIFFERS(kind, first, second, receiver) || DIFFERS(command, first, second, receiver) ||
      DIFFERS(attemptNumber, first, second, receiver) || DIFFERS(hasExtra, first, second, receiver) || DIFFERS(rows, first, second, receiver)
  }
#endif
  skip
}

/* Sets isMismatch if the current Received cursor of receiver contradicts what sender has sent. */
#define RECEIVER_END(sender, receiver) histories[CURRENT(receiver)].channels[sender]

inline compareChannelEnds(sender, receiver) {
  compareCursors(CURRENT(sender), RECEIVER_END(sender, receiver).receivedHistory, receiver, RECEIVER_END(sender, receiver).receivedCount)
}

#ifdef WITHOUT_SEQUENCE_CHECK
#define IS_ACCEPTED (messageIndex <= channel.receivedCount)
#else
#define IS_ACCEPTED (messageIndex == channel.receivedCount)
#endif

/* A batch of one message, which may be a repeat or follow a gap. */
inline applyChannelBatch() {
  isMismatch = false;
  if
  :: messageIndex == channel.receivedCount || messageIndex + 1 == channel.receivedCount ->
     compareCursors(senderHistory, channel.receivedHistory, partition, channel.receivedCount)
  :: else
  fi;
  compareCursors(CURRENT(partition), incoming.receivedHistory, peer, incoming.receivedCount);
  self.isHalted = isMismatch;
  if
  :: !isMismatch && IS_ACCEPTED ->
     channel.receivedCount = channel.receivedCount + (messageIndex == channel.receivedCount);
     channel.receivedHistory = senderHistory;
     kind = incoming.kind;
     command = incoming.command;
     attemptNumber = incoming.attemptNumber;
     hasExtra = incoming.hasExtra;
     rows = incoming.rows;
     if
     :: kind == PREPARE -> applyPrepare()
     :: else -> applyOutcome()
     fi;
     resumeWaiters()
  :: else
  fi
}

/* The fence covers every ID issued so far, and attempt numbers continue from the fence. */
inline beginEpoch() {
  lostPartition = copiedPartition;
  histories[RESTORED].fencedCommands = commands[0].isIssued | commands[1].isIssued << 1;
#ifndef WITHOUT_NEW_ATTEMPT_NUMBERS
  histories[RESTORED].lastAttemptNumber = MAX_MESSAGE_COUNT
#endif
}

/* A state is settled when every message has arrived. The next exchange of cursors
 * must then halt a partition, or else each command is applied everywhere or nowhere.
 * A waiter in a settled state is a deadlock, which shows as isLockLeft without the help of a timeout. */
inline checkInvariants() {
  isSettled = true;
  isMismatch = false;
  for (p : 0 .. PARTITION_COUNT - 1) {
    isMismatch = isMismatch || histories[CURRENT(p)].isHalted;
    for (q : 0 .. PARTITION_COUNT - 1) {
      isSettled = isSettled && RECEIVER_END(p, q).receivedCount >= histories[CURRENT(p)].channels[q].sentCount;
      compareChannelEnds(p, q)
    }
  }
  isFalseHalt = isMismatch && lostPartition == NONE;
  assert(!isFalseHalt);
  if
  :: isSettled && !isMismatch ->
     for (q : 0 .. COMMAND_COUNT - 1) {
       appliedPartitions = 0;
       isLockLeft = false;
       for (p : 0 .. PARTITION_COUNT - 1) {
         appliedPartitions = appliedPartitions | (histories[CURRENT(p)].value >> q & 1) << p;
         isLockLeft = isLockLeft || histories[CURRENT(p)].heldAttempts[q] != 0 || histories[CURRENT(p)].lockOwner != 0
       }
       isHalfApplied = appliedPartitions != commands[q].writtenPartitions && (appliedPartitions != 0 || lostPartition == NONE);
       assert(!isHalfApplied);
       isWrongAnswer = (appliedPartitions != 0) != (histories[CURRENT(commands[q].home)].dedupRecords[q] == COMMITTED);
       assert(!isWrongAnswer);
       assert(!isLockLeft)
     }
  :: else
  fi
}

/* Chooses any route. Partitions are interchangeable, which fixes most of command 0's. */
inline chooseRoute(index) {
  select(partition : 0 .. PARTITION_COUNT - 1);
  commands[index].home = partition;
  select(partition : 0 .. PARTITION_COUNT - 1);
  commands[index].decider = partition;
  select(partition : 0 .. PARTITION_COUNT - 1);
  if
  :: commands[index].extra = NONE
  :: partition != commands[index].home && partition != commands[index].decider ->
     commands[index].extra = partition;
     if
     :: commands[index].home != commands[index].decider -> commands[index].isExtraDeclared = true
     :: skip
     fi
  fi
}

active proctype runPartitions() {
  atomic {
    chooseRoute(0);
end_redundant_route:
    commands[0].home == 0 && (commands[0].decider == 1 || commands[0].decider == 0 && commands[0].extra == 1);
    chooseRoute(1);
    if
    :: olderCommand = 0
    :: olderCommand = 1
    fi;
    d_step {
      for (p : 0 .. PARTITION_COUNT - 1) {
        for (q : 0 .. PARTITION_COUNT - 1) { histories[p].channels[q].receivedHistory = q }
      }
      partition = 0
    }
  }
  do
  :: atomic {
    if
    :: needsExtra = true
    :: needsExtra = false
    fi;
    if
    :: select(command : 0 .. COMMAND_COUNT - 1);
       partition = call.home;
       if
       :: tryCount < TRY_COUNT && !self.isHalted && !HAS_EARLIER_RESULT -> d_step { applyCommand(); skip }
       :: else -> goto reset
       fi
    :: select(partition : 0 .. PARTITION_COUNT - 1);
       select(peer : 0 .. PARTITION_COUNT - 1);
       if
       :: senderHistory = CURRENT(peer)
       :: peer == lostPartition && channel.receivedHistory != RESTORED -> senderHistory = peer
       fi;
       if
       :: self.isHalted || histories[senderHistory].channels[partition].sentCount == 0 -> goto reset
       :: else
       fi;
       select(messageIndex : 0 .. histories[senderHistory].channels[partition].sentCount - 1);
       skip; /* Spin forbids a jump from select into a d_step. */
       d_step { applyChannelBatch(); skip }
    :: select(partition : 0 .. PARTITION_COUNT - 1); /* A waiter's timeout. */
       select(command : 0 .. COMMAND_COUNT - 1);
       if
       :: IS_WAITING(command) && !self.isHalted -> d_step { isTimedOut = true; resumeWaiter(); isTimedOut = false; resumeWaiters() }
       :: else -> goto reset
       fi
#ifdef WITHOUT_WAIT_FOR_OUTCOME
    :: select(partition : 0 .. PARTITION_COUNT - 1); /* Unlock on a timeout. */
       select(command : 0 .. COMMAND_COUNT - 1);
       removeHold(command)
#endif
#ifdef WITH_LOSS
    :: copiedPartition == NONE ->
       select(partition : 0 .. PARTITION_COUNT - 1);
       copiedPartition = partition;
       c_code { now.histories[RESTORED] = now.histories[now.partition]; }
    :: copiedPartition != lostPartition -> d_step { beginEpoch(); skip }
#endif
    fi;
    d_step { checkInvariants(); skip }
reset:
    partition = 0; peer = 0; senderHistory = 0; messageIndex = 0; command = 0; needsExtra = false
  }
  od
}
