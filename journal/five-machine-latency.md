# Latency on five machines, against the floor and `10794c2`

> Not in the product. This entry describes commit 9f5161b, which was reverted. A bug fix that was ported from it has its own entry.

The target is a p99 within 1.5 times the floor's, and a strong read's p99 at the floor's for one partition. **Both are missed.**
[short-path.md](short-path.md#a-single-partition-claim-by-stage) accounts for the rest by stage on such machines, and [claim-tail.md](claim-tail.md)
separates the waits by design, about 2.6 ms, from those for a processor. PostgreSQL runs only on [one machine](peer-comparison.md).

## `c438c75`

[Performance](superseded-figures.md#five-machines) has the runs. Each workload had its own seven machines, and the three ran at the same time, which may have caused
some of the steal time. The order was the release, the floor and Quorate, three times. Each cell divides a run's p99 by that of the floor's run before it.

| Workload | Single | Cross | Reads, over the floor's single |
|---|---|---|---|
| Standard | 2.1; 3.1; 1.2 | 1.7; 3.1; 1.4 | |
| 80% reads | 1.6; 2.2; 1.6 | 1.6; 2.6; 1.7 | 1.4; 1.9; 1.4 |
| One provider with a fifth of the claims | 2.2; 2.3; 2.2 | 1.7; 2.9; 2.5 | |

The one ratio under 1.5 is no success: that run of the floor lost 20% to steal time, and Quorate's 8%.

- Quorate refused 4 attempts in its nine runs, all in the one with 29% steal time. That run also repeated 15 attempts after an unknown outcome, and two runs with the hot provider repeated 1 and 2.
- Five of the release's nine runs did not finish within their time slot. One of them had printed a p99 of 1.9 s; with the hot provider, its nodes logged stalled apply loops and about 2,400 openings of the
  gateway's breaker in the run that was examined. Its finished standard run refused 2,919 attempts. It has no flag for the hot provider, so the newer generator and stub drove it there.
- Quorate was to run first. That trial did not start in any group, because the stub was not yet listening, and it ran last instead.

## `503f691`

Before reads had [their own round](strong-reads.md), and before the floor had reads or a hot provider. Steal time was not recorded. Times are in ms.

| Workload | System | Single p50 | Single p99 | Cross p99 | Strong read p99 |
|---|---|---|---|---|---|
| Standard | Quorate | 14; 14; 15 | 31; 35; 31 | 67; 75; 62 | |
| | `10794c2` | 20; 24; 24 | 56; 57; 62 | 116; 118; 126 | |
| | The floor | 6.0; 8.2; 5.6 | 15; 20; 20 | 32; 36; 39 | |
| `--reads 0.8` | Quorate | 13; 11; 9.1 | 50; 36; 15 | 105; 79; 36 | 49; 34; 14 |
| | `10794c2` | 15; 17; 16 | 32; 68; 96 | 73; 142; 191 | 20; 47; 67 |
| `--hot-provider 0.2` | Quorate | 18; 13; 14 | 46; 113; 33 | 87; 250; 83 | |

The standard p99 was 1.5 to 2.0 times that of the floor's neighbouring run within a partition, and 1.6 to 2.1 times across two. `10794c2` had 2.9 to 3.7.
All three systems were faster there than in the later standard runs, so the two series do not compare the two commits.

The runs with reads and with the hot provider used five other machines. The second with the hot provider had 143 refused attempts and 63 unknown outcomes, not traced.
A first series was discarded after three trials because the script's time slots were too short; its one measured trial, of `10794c2`, had a p99 of 74 ms over all commands.
The first trial with reads did not start, because the stub was not yet listening, and ran last instead. It was the fastest.
