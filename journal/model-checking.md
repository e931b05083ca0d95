# Model checking

## Problem

Replica recovery and cross-partition commit are not stock protocols. Randomized tests did not notice the removal of
phase 2 or of "absent until caught up" ([replica-recovery.md](replica-recovery.md)), so those rules rested on arguments.
[models/README.md](../models/README.md) describes the models and has their state counts. Spin was chosen because it
is one Debian package that needs only a C compiler; no other checker was tried.

## What it found

Two defects in cross-partition commit. Both need three partitions and a lost log suffix, and both do harm before any
channel reports a mismatch. They were found while the code was being translated into the model, not by the search.
Spin then reproduced both, and passes with the fixes of commit 387af64. Each remains as a macro.

1. **Attempt numbers were reused.** Home H sends attempt 1 along H, P, D, and D commits. H loses that suffix and gives
   number 1 to another command. D's outcome arrives on the channel from D to H, whose ends agree, because the attempt
   went through P. The new command gets the old one's result and writes. An epoch now continues the numbers from its fence.
2. **A middle partition ignored its fence.** D commits an attempt that came through P. P loses the suffix, receives the
   attempt again, meets a lock and reports a conflict. H retries. If the handler no longer reads P, the route is H, D,
   and neither has a fence: the command runs twice. Every partition of a route now checks its fence first.

The wrong guess behind both was that the channel hashes catch a loss before it matters. They do only on the channel
that carried the lost message, and an outcome returns on another.

Recovery had no counter-example. Without phase 2, or without "absent until caught up", the model loses an acknowledged
entry, which the randomized tests never showed. The prefix check is outside the model, and still rests on its scenario test.

## Making the recovery search finish

Every version sorted the machines, followed one command and kept a log as a set of entries, so those three have no
separate figures. Each row adds several reductions, which were not measured one by one. The machine was shared and busy.

| Version | 3 machines, 2 ballots | 5 machines, 1 ballot | 5 machines, 2 ballots |
|---|---|---|---|
| A message for each confirmation; a failed ballot is used up | 362,924 states | stopped after 25 s | stopped after 25 s |
| Phase 2 as one test; failed ballots reused; acknowledgement and catch-up immediate | 60,357 | 1,467,955 | stopped after 40 s, past 2 million |
| Merged roles in an epoch without a quorum, acknowledgements after the commit, and unused promises | 28,085 | 374,273 | 6,761,034 in 128 s |

Reusing failed ballots made the model smaller and also stronger, since failed cold starts are no longer bounded. Five
machines with three successful cold starts were not tried.

The transaction model needed no reduction beyond fixing the first command's route by symmetry. A loss multiplies its
states by 125 (23,589 to 2,953,463), because the restored copy and the lost history are both part of the state.

## Checking the checker

A model that cannot fail proves nothing, so `models/check` requires a named assertion to fail for each of 16 removed
safeguards. It accepts a pass only if Spin reports no error, no depth limit and no memory limit.
