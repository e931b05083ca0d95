# The loss of a region waits for the slowest survivor's execution

`region_loss_waits_for_backlog`. **Open. Found by** the [runs on 15 machines](../tail-at-full-size.md#what-stands-in-the-way).

**How it showed.** During a drain of payouts, the loss of the leaders' region stopped commands for 1.1 to 1.2 s, four times in 32 s. The manual states 250 ms and four round trips.

**Cause.** A receipt needs the digests of a majority. After the loss, that is every remaining replica, including one that no commit had needed and whose apply loop may therefore be behind.
In the simulated cluster, a backlog of 1.1 s in the third region gives a gap of 1.13 s. On the machines, a node that led 21 partitions had an apply delay of 1.1 s; [such gathering is now bounded](stalling_hosts_move_leaders.md), and they were not run again.

**Why it stays.** Elections already prefer a replica without a backlog, and no choice of leader helps while all survivors are needed. A receipt without a majority's digests could be wrong.
A leader that waited for its slowest follower would have the tail of every stalling host, which [spare followers](../spare-followers.md) removed. Neither was tried.

**Test.** `TestLossOfARegionTakesNoLongerIfASurvivorHasEntriesToExecute` in `internal/protocol/node` is an expected failure.
