# Clock guard

## Problem

Log time never decreases. One entry stamped three days ahead would make every fresh command look old for three days. The guard must stop that also when every clock steps together, and must never trip on a machine that is only slow.

## Choices

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| When to look for a step | In the call that returns the time to stamp | A periodic check leaves a window. So does a check followed by a second read of the clock. |
| Reference clock | `CLOCK_BOOTTIME` | Go's monotonic clock stops during suspension, so every laptop that wakes would need an operator. It also restarts with the process. |
| Step measured against | A baseline, which follows a trusted clock by at most 500 ppm | Against the previous reading, many small steps pass. With a fixed baseline, slewing trips the guard where uptime is not slewed. |
| Peer readings | An interval from question to answer; a peer counts only if all of it is inside, or outside, 250 ms | With the midpoint, a pause of 500 ms looks like skew. |
| Peers that have stepped | Abstain | If they voted, three stepped nodes would disable two right ones, and a rebooted node would adopt their time. |
| Stored readings | Relative to this machine's uptime | Relative to its wall clock, they would still say "agrees" just after a step. |
| Saved baseline | Beside the config, with the boot ID | In the data directory, a wipe or an old copy would lose it. |

Considered and dropped: giving every loop a corrected clock (baseline plus uptime) after a step. If the step was right, the executor would then underestimate how long ago a key was sent, and could pay twice. Refusing is the only safe answer to a clock that may be wrong.

A node whose clock is untrusted tells clients no time. Otherwise a client would follow it and stamp IDs that every right leader refuses for days.

## Measured

`go test ./internal/process/daemon -run XXX -bench ReadTrustedClock`, on a shared AMD EPYC VM at a load average of 17: 856, 859 and 831 ns a call. I had guessed 100 to 300 ns for each of its two `clock_gettime` system calls, which do not use the vDSO. The leader pays that once per entry, not per command, so it stays.

## Fault injection

`wall_offset_file` steps one process's wall clock. It is a file, not an HTTP endpoint, so that a test can also step a stopped node's clock, and so that no token holder can move a clock. It is off by default because it has no use outside tests.

## Limits

- A wrong time on which most machines agree after a reboot is invisible.
- Outside Linux no baseline is saved, so a common step while all nodes are stopped is invisible too.
