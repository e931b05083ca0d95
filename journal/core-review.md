# Review of the state machine and the partition

`internal/core` and `internal/protocol/partition` ran the demo before they had one test. A model read both against the promises,
then wrote the tests. Each bug below has a test that fails when its fix alone is reverted.

## Bugs

| Bug | Effect | Found by | Fix |
|---|---|---|---|
| A home reused attempt numbers after losing a log suffix | On a route of three partitions, a new command got a lost one's result and writes, before any channel disagreed | Writing the protocol model | An epoch moves the attempt number up to its fence |
| Only the decider checked its fence | A restored participant could report a conflict for an attempt that had committed, and the retry could run it again | Writing the protocol model | Every partition on the route checks its fence first |
| Each restart had a new seed and time | A handler whose remote row key depends on either missed another row on every run and never ended; on one partition it committed | Reading | If a fresh run misses a row, the decider repeats it with the first run's seed and time |
| Every declared row was fetched | 64 declared rows of 256 KiB passed the attempt's size limit, so the command conflicted for ever; on one partition it committed | Reading | Past 1 MiB, declared rows above 2 KiB are left to discovery |
| A partition kept a peer's position from a lost suffix | Every new session that read there got `session_lost` at the peer, until the peer next sent a transaction | Reading | The peer's new epoch is logged, and its beginning replaces the position |
| Acknowledgements were logged only when idle | On a route of three partitions nothing travels back, so a busy sender never deleted its messages | Reading | They are logged on every idle tick, busy or not |
| A proposal overtaken by a cold start counted as not executed | It may have committed and paid in the lost history | Reading | It ends as `outcome_unknown` |
| A leader proposed after applying an entry of a later term | Three dropped proposals filled its window, and no entry followed to clear them | Reading | Such an entry ends leadership at once |
| A mismatch was proposed once in a term | If apply dismissed it, a later one never halted the partition | Reading | It may be proposed every 200 ms |
| A new sole voter confirmed no root | Its pending intents waited for the next entry | Reading | Roots are confirmed on each status change |
| The node passed no `OnFault` | A read fault outside apply was a nil call | Reading, then the simulator | The node passes it |

## Options for the repeating missing read

- Pin the seed and the time for every restart. Simple, but every handler that discovers a row would then run at a time
  earlier than writes that it reads. Not built.
- Run with fresh inputs, and fall back to the first run's only when a row is missing again. Chosen: only a handler whose
  keys depend on the time or the seed sees the older time. It costs one more run for each discovery after the first.

## Suspected and found sound

- False mismatches from stale, repeated, reordered or partial batches, from acknowledgements without a start cursor, and
  from a deposed leader: apply decides, and a batch can only be behind the log.
- State that differs after a restart: a machine reopened before every entry has the same store, byte for byte.
- The same entity declared twice, and a home that also decides.
- Uses of the machine after a fault has dropped it: dropping it answers every request, and each callback checks that first.

## What the random tests found

Nothing beyond the table. After the fixes, 2,000 cases each of the placement and the interleaving properties passed, and
so did 600 seeds of transactions under leader changes with lost, delayed and repeated messages. The test suite runs 100
cases and 12 seeds.

## Still open

- A follower reports its root only while an intent is pending. A different root is logged and withholds payment, but no
  replica is rebuilt because of it.
- Queue delay counts from when the apply loop takes a request, so time spent waiting for a starved loop sheds nothing.
  A request that waits for a lock is refused only at the 1.4 s timeout.
