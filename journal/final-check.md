# The last check of protocol 4

The question was whether the code that ships keeps its promises after its last fix. That code is `8554d8d1`; later commits change only documents.

| Check | Result |
|---|---|
| The [independent record](promise-check.md), 15 scenarios on 12 cores | Passed, in 256 s |
| `quorate demo`; `quorate check` with 37 faults and 5 restores | Passed |
| New simulator seeds 4720000 to 4720415 | 415 passed and one failed. The goal was 5,000: a seed takes about 23 CPU-seconds, and its profile is flat. |
| [Reproductions](reproductions.md), other than those of scale | 140 of 160 pass. Nineteen are explained there, and one is new. |
| The three failures at full size | Their checks passed; [the figures](../docs/performance.md#three-failures-at-full-size). A restore with retries ran only at the size of `quorate check`. |

**Seed 4720128.** At 96 s of simulated time, the operator restores until 95 s. The module `books` carries a deployment stamp of 283 s, since all clocks had stepped 220 s ahead, and the restore refuses
an `until` before any deployment of its backup. Nothing is lost, but the stamp is the wrong evidence: the deployment's position in the backup would be right. It is not fixed, and the seed is not excused.

**Memory for unfinished headers.** That reproduction allows 512 MiB for 500 connections, and measured 590 once. Three further runs measured 382, 459 and 472, against 286, 393 and 482 for `96d24372`.
The figure depends on when the collector runs. These runs do not show whether the heap's huge pages raise it.

**The tail during dedup collection.** At 50,000 commands a second, the p99 rose to seconds about a minute after collection began. The state had also grown, which [lowers capacity](engine-large-state.md).
One run does not separate the two.
