# The decider's leaf is the receipt

## Problem

Up to protocol 3, the receipt of a transaction named the home's entry with the outcome. A restore could keep the decision and cut off that entry, and a retry
then got another receipt. [The bug's file](bugs/retry_returns_second_receipt.md) shows why no restore can repair that afterwards.

## Options

| Option | Result |
|---|---|
| The home answers once its entry is archived | Every transaction waits for a segment, about 2 s, and `--until` still separates the two entries. Not built. |
| The receipt names the decider's leaf, which keeps the kind `decision` | The record that a receipt names would have no result in the feed, and checkers that require kind 1 of a receipt's leaf would refuse it. Not built. |
| **The decider's leaf gets the kind `command`, and the home's `participant`** | Chosen. No format changes, and neither verifier did. Each command still has one `command` record. |

The root is known only at the end of the deciding entry, while a channel hashes each message as it is stored:

| Option | Result |
|---|---|
| A root after each decision | One hash for each level of the tree and each transaction, on every replica. The search past the dedup retention could no longer derive the tree size from the entry alone. Not built. |
| The root in the batch | A resend would carry a later one. The model fails with it (`WITHOUT_FIXED_TREE_SIZE`). |
| **Defer the entry's messages from its first decision on** | Chosen. They are encoded at once, and one suffix, encoded once for the entry, is appended to each outcome. |

Partitions adopt an upgrade one by one. The home marks an attempt under protocol 4, the decider honours the mark only under protocol 4, and the home follows the outcome.
A change to a reference table had the same gap between its decision and the end of its publication, and takes the same path. A home that also decides has no gap, and is unchanged.

## The early answer

The outcome comes from a released entry and fixes the whole answer, so the home returns it on arrival. Round trips between nodes, counted in simulated time on five
replicas (`round_trips_test.go` in `protocol/node`, the median of 21 requests):

| Request | Protocol 3 | Protocol 4 |
|---|---|---|
| A command on one partition | 1 | 1 |
| A command over two | 4 | 3 |
| A strong read | 1 | 1 |

Over three partitions, the harness of `protocol/partition` counted 5.5 and 4.5. The number of entries is the same, and the home's lock lasts as long as before.
Nothing was timed on real processes.

`models/receipt.pml` came first. It passes in 152 states, and each of its nine mutations fails.

## What the model did not show

These came from reading what depended on the home's entry.

- **A lost session went unnoticed.** The token names only the home's prepare. If a restore kept that and lost the decision, the home aborted the attempt and served the session a state
  without its command. The model takes the detection of a lost session as given. A middle partition always had this gap. Partitions now exchange the ends of their epochs, so each judges every position
  of a token. The first idea, a request that asks one partition about a token, would have repaired `submit --file` only.
- **Receipts no longer order an entity's commands.** The benchmark's model sorted a member's claims by leaf index. The size of the home's tree at the prepare orders them too, and is also the attempt's mark.
  It is a response header, since the released `audit verify --result` refuses a response with an unknown key.
- **The home's feed, and `audit receipt`,** could answer between the receipt and the outcome's entry. Both wait for the hold now.
- **A follower** used to ask the leader after 100 ms if it was behind a token. It now reaches the token and meets the lock, so that wait has the same limit.
- **Past the dedup retention,** the home finds its participant's leaf, and the node asks the decider for the rest. Adding the receipt to that leaf would have saved a request, for a new leaf section.
  The search on a decider must read prepares too, or it takes another home's command for one without a known home.
- **The console** followed the home's leaf to the decider's. No link leads back, so it searches every partition (`effect-search.md`).
