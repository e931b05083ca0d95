# Earlier runs on separate machines

These runs predate protocol 2. Each names its commit; [Performance](../docs/performance.md) has the current figures.

The runs on this page passed their checks of answers, ledgers, proofs and payouts. Every p99 target was missed.

| On 300 two-core machines | Target | Measured | Met |
|---|---|---|---|
| p99 at 25,000 commands/s, single-partition | 10 ms | 53 to 76 ms | No |
| The same, cross-partition | 25 ms | 92 to 141 ms | No |
| Strong read p99 at that rate | 2 round trips + 3 ms | 34 to 54 ms | No |
| Longest gap after a leader is killed | 1 s | 0.43 s | Yes |
| Longest gap after a zone is cut off | 1 s | 1.2 s | No |
| Deployment and planned restart: failed commands | None | None | Yes |
| Their longest gap | 100 ms | 341 and 531 ms | No |
| Highest rate with p99 at most 50 ms | 250,000/s | Below 25,000/s, which has 57 to 61 ms. 250,000/s is served, with up to 468 ms. | No |

## Method

The machines are virtual, with 4 GiB a core, and their speed varies by up to a factor of two. Their traffic passes through
tunnels that run on their own cores. The round trip, by `GET /healthz`, is 2 to 6 ms at p50 and 3 to 20 ms at p99. An fsync
takes 0.1 to 0.5 ms at p50. Both were measured from the generators' machines. Among 300 machines, a tunnel also delays the first
packet to a peer after half a minute of silence.

Clusters have 64 partitions, five replicas, three zones with no added delay, TLS, and an archive in SeaweedFS. The
generators, the gateway stub and the archive run on other machines. The load is the open-loop
[standard workload](../docs/performance.md#workload) with 200,000 members, payouts delivered and 5% strong reads added, unless a section says otherwise.
The state is therefore small: size memory and disks for the real one separately. Each figure is from one run.

## 300 machines at 25,000 commands/s

Commit `95ed96b`. Five generators each offered 5,000 commands and 263 strong reads a second for 135 s. A sixth machine ran
`quorate check` at 200 operations a second. The first row is the range over generators and 5 s intervals; the others give the
worst generator's worst interval. Times are in milliseconds. Payouts are the most that waited, sampled every 5 s.

| Period | p50 | p99 single | p99 cross | p99 reads | Longest gap | Payouts |
|---|---|---|---|---|---|---|
| Normal, 15 s | 15–18 | 53–76 | 92–141 | 34–54 | 157–214 | 622 |
| The leaders of partitions 0 to 6, the busiest, are killed | 19 | 226 | 406 | 128 | 433 | 669 |
| They return after 10 s | 19 | 148 | 258 | 135 | 272 | 881 |
| A zone of 100 nodes is cut off | 21 | 900 | 1,085 | 881 | 1,223 | 9,368 |
| It returns after 15 s | 21 | 446 | 274 | 547 | 250 | 4,735 |
| A deployment, which took 44 s | 21 | 331 | 305 | 262 | 341 | 1,160 |
| A rolling restart of all 300 nodes, in 12 s | 32 | 1,464 | 825 | 1,249 | 531 | 2,075 |
| The last 10 s | 18 | 94 | 166 | 60 | 219 | 724 |

No command failed, no interval had fewer than 24,600 receipts a second, and no replica diverged. `quorate check` passed, over
32,226 acknowledged commands. A generator sees a fifth of a partition's receipts, so even the normal gap is above 100 ms. The claims
that do not touch a failed partition were not measured apart.

The leader of partition 0 has about a tenth of all commands, and its machine is 86 to 90% busy without any fault, so a
backlog there drains slowly. Give the busiest partitions more than two cores.

## Highest rate on 300 machines

Commit `c48e4b4`, five generators, 6 s at each rate, no reads, `--provider-skew 0.5` so that no provider is hot. Payouts are
queued and not delivered, because one stub cannot take them. Ranges are over the generators. No higher rate was tried.

| Offered | Receipts/s | p50 | p99 single | p99 cross |
|---|---|---|---|---|
| 25,000/s | 24,915 | 15–18 ms | 38–42 ms | 84–92 ms |
| 50,000/s | 50,017 | 18–23 ms | 47–53 ms | 102–111 ms |
| 100,000/s | 99,935 | 24–35 ms | 67–82 ms | 142–156 ms |
| 150,000/s | 150,316 | 33–52 ms | 84–140 ms | 172–207 ms |
| 200,000/s | 199,988 | 40–55 ms | 149–175 ms | 287–315 ms |
| 250,000/s | 250,465 | 48–75 ms | 179–345 ms | 310–468 ms |

## Throughput against cluster size

"Sustained" is the highest of a few fixed rates, 8 s each, with both p99s below 1 s. Latencies are the worst of two generators,
or of three on 80 nodes, in milliseconds.

| Nodes | Cores each | Sustained | Its p99, single / cross | Next rate, which failed | p99 at 1,000/s, single / cross | Commit |
|---|---|---|---|---|---|---|
| 5 | 2 | 2,000/s | 229 / 366 | 4,000/s | 84 / 178 | `a0bd07a` |
| 20 | 2 | 12,500/s | 473 / 557 | 18,000/s | 43 / 72 | `857a4fa` |
| 80 | 2 | 25,000/s | 493 / 229 | 37,500/s | 35 / 85 | `a0bd07a` |
| 300 | 2 | At least 25,000/s; 250,000/s without a hot provider or delivery | See above | None tried | Not measured | See above |
| 5 | 4 | 8,000/s | 174 / 284 | 12,500/s | 23 / 54 | `a0bd07a` |
| 5 | 8 | 37,500/s | 67 / 138 | 50,000/s | 13 / 29 | `c48e4b4` |

A few large machines do better than many small ones: a hot partition can use more cores, and a node's groups share
their packets and syncs.

## The smallest cluster for 25,000 commands/s

**Five machines of 8 cores** serve the peak with one node down, and five replicas need five machines. Five of 4 cores do not serve it
with all nodes up, with 64 partitions or with 8. Commit `95ed96b`, two generators, 130 s. The leader of the busiest partition was
killed after 2 s, and started again 85 s later. Ranges are over generators and 5 s intervals.

| Period | Receipts/s | p99 single | p99 cross | Longest gap |
|---|---|---|---|---|
| The node is killed, and stays down | 24,922–25,178 | 53–92 ms | 116–202 ms | 204 ms |
| It returns and receives a snapshot of every group, 15 s | 24,464–25,587 | 189–1,837 ms | 349–1,794 ms | 377 ms |
| The next 30 s | 24,856–25,048 | 81–124 ms | 163–216 ms | 198 ms |

At most 2,000 payouts waited. With one node down, the busiest machine used 72 to 80% of its CPU time, so little is left for a
rebuild, and that of a full-size state takes longer than this one. The loss of a zone, which can be two of the five machines, was not tried.

## Power loss and network faults

Commit `73d5dfb`: five four-core machines, 8 partitions, `quorate check --rate 4000 --duration 145s`. These faults ran in turn:

1. One machine loses power, and with it its unsynced writes.
2. Two machines are partitioned from the other three for 7 s.
3. All five lose power.
4. For 12 s, 5% of packets are lost, 5% reordered and 2% duplicated.
5. One machine's packets to the others are lost for 7 s.
6. Two machines are partitioned, and all five then lose power.
7. One machine is destroyed, and replaced by one with an empty disk.

Every check passed, over 521,367 acknowledged commands, 57,133 strong reads and 464,751 gateway calls, and no replica
diverged. The `minority` check needs faults that `check` injects itself, so it did not apply.

## Repeat the runs

[Create the cluster](../docs/operating/cluster.md#create-a-cluster-on-several-machines) with the stub as its gateway `bank`, and copy
`cluster.json`, `trust-root` and `tls/ca.pem` to each generator, at the same paths.

```sh
quorate gateway-stub --data-dir gateway --listen 0.0.0.0:7099      # on the machine stub.example.com
quorate module deploy examples/claims --cluster cluster.json
quorate bench --cluster cluster.json --call-log http://stub.example.com:7099/calls --scenario timeline \
    --rate 5263 --reads 0.05 --members 40000 --warmup 3s --duration 135s --interval 5s --start-at TIME
quorate check --cluster cluster.json --call-log http://stub.example.com:7099/calls --rate 200 --duration 138s
```

Inject faults with any tool, and match them to the [timeline](../docs/performance.md#timeline) by their times. `check` needs every
node of `cluster.json` when it starts, and again within two minutes after its duration.
