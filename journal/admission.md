# One bound for admission

## Problem

The concurrency limit (journal/overload.md) steered by the mean latency to a first result. Between machines most of that latency is
network and disk, which fewer requests do not shorten, so on five machines at 50 to 65% CPU it refused 56,000 requests, and the clients'
backoff made that a p99 of seconds. With the queue's shedding it had 14 constants, and rules that compensated for each other.

## Design

A request is refused on arrival if the wait before its proposal would exceed 100 ms, or 10 ms at batch priority. The wait is the
greater of the oldest waiting request's age and the time that the window needs for all that wait. The refusal carries that
estimate. Nothing is refused after it has been admitted, except by the timeout, so there is no second mechanism to tune.

| Question | Options | Choice |
|---|---|---|
| The drain rate | Measure proposals while a backlog lasts; derive it from the entries' latency | Latency. A measured rate goes stale after one stall, and then refuses the very backlog that would refresh it. |
| Age alone | | No: at three times the capacity it admits for 100 ms, which is 300 ms of work, and then refuses everything. |
| Always admit one full entry | As designed; scaled down by the budget over the entries' latency | Scaled. By arithmetic, 128 waiting and 256 in flight for each of 64 partitions are 2.5 s of work for a node that applies 10,000 a second, which is the collapse that `quorate check` had shown. A stall does not shrink it, because the average moves only with a release. |

`flow_test.go` runs the controller against a processor of 10,000 requests a second that its partitions share. At 80% of that
nothing is refused, also across a stall of 300 ms with 64 partitions. At 300%, goodput stays above 90%, and the longest latency
after the first two seconds is 154 ms with one partition, 633 ms with 8 and 1,025 ms with 64. In those first seconds it reached 1.6 s,
because no slow entry had been released yet. Counting the age of the entries in flight would fix that, but would refuse during stalls.
