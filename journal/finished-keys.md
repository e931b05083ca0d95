# A payment hold that reads no old rows

## Problem

Matching asks whether the history has each key that the gateway lists. A key's row is under its entity, which the key does not name, so every partition read all its rows, once for each 500,000 listed
payments. To match under 100 payments, the hold took 14.0 s with an empty partition and 18.7 s with 2.9 million old claims: about 4 minutes for each year of claims.

## Options

These were reasoned, not built.

| Option | Why not |
|---|---|
| An index by key | A random write and about 30 B for good with each payment. Each listed key is then looked up on every partition: 200 million reads for a minute at peak with 64 partitions. Old keys would need a migration. |
| Find the entity from the body, by the lost-payment handler's template | An effect need not have that handler, and nothing makes its entity that of the intent. A wrong guess would book a payment twice. |
| A list of keys by the time of emission | An intent can be pending for weeks before it is paid. |

## Choice

Each entry stores the first 12 bytes of the keys that it has finished, in one record under its log time, until the dedup floor passes it. A payment in the listing's period belongs to an unfinished intent, or to one that
finished after the period began. That costs 12 B a payout for seven days, and one write for each entry with results.

The list is only a shortcut. If a listed key is in neither it nor an outbox, the partitions still read all their rows before the payment counts as lost. A gateway's clock that is ahead, an operator's early `resolve applied`
and history of an earlier protocol all give such keys, and calling them lost would book them twice. So a hold with a real loss, which needs an operator anyway, still reads every row. With expiry, that is bounded by the retention.

## Result

One node with one partition, one run: the hold took 14.8 s with an empty partition, and 14.8 s with 2.9 million old claims.
