# Looking for losses in the rewritten stores and apply path

The [row table](row-table.md), the [segment store](segment-store.md) and the [apply path](apply-path.md) were written at the same time. A model that wrote none of
them read them and ran the checks below. **None found a lost record or a wrong answer.**

## Gaps that the reading showed

| Gap | Check | Result |
|---|---|---|
| The segment store's model test has a mock of the rows, and the state's never enabled files. So no random test combined a late write with the undo and redo of uncommitted entries. | `TestManyKeysMatchModel` now writes streams, raises the format and reopens groups. | Passes, also for 280 s with `-rapid.steps 60`. |
| A kept alias of reused memory is often harmless until the next entry differs, and is then wrong on all replicas alike. | The poisoned build, below | No difference |
| Default limits write no segment file and evict no row in a short test, and the simulator has neither Pebble nor `pointread`. | Real processes with small limits, below | Pass |
| A snapshot with over 256 MiB of consecutive dedup records commits a bulk batch without a row. | 7 million records, 2% of them late: written, installed, reopened, three quarters deleted, and every 23rd read after each step | Passes with a heap of 85 MiB at most after each step; 25 files become 3. |

## The poisoned build

`go build -overlay` replaced a dozen functions, so the product has no hook for it. Each overwrites the memory that it releases, with a byte that differs from call to call and so between replicas:
the resolver's text, the workspace, the scratch and its decoders, released dedup records, the chunks of rows and memtables, and undo logs. A scan passes copies and overwrites them after each
visit. A write during a scan panics, and so does a shared value whose hash has changed.

54 simulator seeds gave the same digest with and without it. The tests of `core`, `schema` and `backup` pass under it.

## Real processes

Three nodes shared three cores with a closed loop of claims, a quarter of them across partitions. A tenth of the IDs were stamped up to 3 to 30 s late, or 0.8 s ahead. Each run sent every
command again under its ID, and then verified receipts, balances, proofs and the gateway's calls. No replica diverged. "Small" is the poisoned build with
1 MiB of rows, memtables of 128 KiB and a checkpoint every 0.7 s.

| Build | Steps | Operations |
|---|---|---|
| Small | All nodes killed, with and without their restart markers; a node killed during its rebuild; a pause past the log's end; a gateway outage with kills; a full disk | 303,000 |
| Small, with the race detector | A retention of 10 s with IDs on both sides of the floor, a rebuild and a backup | 36,000 |
| `9722a29` and the default | Mixed builds with a rebuild of each; a rollback of killed nodes; all nodes killed right after `finalize-upgrade`, during a gateway outage | 804,000 |
| Default | A flipped bit and a deleted segment file on running nodes, and a truncated one at a start; a backup, its restore and a kill of all nodes | 493,000 |
| Default | Claims of up to 999 lines, and an archive outage that put 500 MB of ledger in files, through a kill of all nodes and a rebuild | 93,000 |
| Default | 256 partitions, through a kill of all nodes and a rebuild | 233,000 |

`quorate check` passed with the small build, five nodes and 16 kinds of fault.

## Costs that the runs showed

The machine was busy, so these are indications. The earlier build is the last one before the rewrite.

- After a kill of all nodes at full load, 4 partitions served again in 3, 4, 5 and 5 s, against 2, 2, 3 and 3 s. Checkpoints are rarer, so more of the log is applied again.
- The first run with 256 partitions failed: the wiped node was not ready within two minutes, while a simulator shared the cores. Its logs were not kept. In the next two, the
  node installed 3 to 4 groups a second throughout, and finished in about 80 s. The earlier build is no faster: 77 groups in 25 s, against 100. Without load it takes 18 s.
- With 256 partitions a node had 401 tables after 35 s, 169 without the split of compactions at spans, and 71 with the earlier build. No loss of throughput showed.

Not tried: a state beyond the default row budget, 1,024 partitions, five nodes at 80% of their capacity, and a cold page cache.
