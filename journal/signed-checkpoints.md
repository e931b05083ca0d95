# Signed checkpoints and the membership chain

## Problem

A proof led only to the root in a receipt, which the server had also supplied. An auditor needs a majority's
signatures, and a trust root that is still right after every machine has been replaced or restored.

## Who is trusted

| Option | Why not |
|---|---|
| The founding nodes' keys as the trust root (what `trust-root` first held) | A restore onto new machines has none of them. |
| An authority certifies node keys, and any 3 certified nodes sign | With 300 nodes, any 3 could forge any partition, removed ones included. |
| An authority signs every membership | Automatic replacement would need its key on a server. |
| **An offline authority signs founding memberships; each membership signs the next** | Chosen. |

The first plan signed a successor after the voters had changed. That fails with one replica, or when a live node
moves while another is dead: the signer has already left. The successor is now signed and logged before the swap
(`MayChangeVoters`), and the leader uses whichever certified membership matches the voters, so an aborted move needs no cleanup.

## When to sign

| Option | Proof right after a receipt | Cost |
|---|---|---|
| The log chooses sizes a few times a second | Waits for the next one, or for two more entries | Two entries for each checkpoint |
| Only on demand, in memory | One round trip | Nothing reaches a backup or the archive |
| **On demand, and logged every 500 ms** | One round trip | One item, usually in an entry that exists anyway |

Only the newest checkpoint is stored, since a consistency proof ties any older root to it. A replica signs only a
root that equals its own, so a replica that diverged and was rebuilt has not signed two roots for one size.
The partitions of a node sign at staggered times; all idle ticks are aligned, and 64 rounds at once would have been one pause.

## Confirming a request offline

The leaf binds the binary request, and users hold JSON. Putting only the handler's schema into the proof would let a
server relabel fields. The proof instead carries the preimage of the code hash and the whole manifest.

A result is confirmed only together with its request: without the handler's name, another handler's field names could be applied to it.

## Found on the way

- `sumdb/note` decodes signatures with lenient base64, so one character of each has two bits that change nothing. Verification now requires the canonical form.
- A round could never finish once its signers had archived the leaves at its size. Rounds now time out after 1 s.
- Receipts could not be found after dedup collection. An index by command ID would cost a write for each command for good.
  The ID's timestamp already says where to look, so the look-up bisects the leaves by time and scans a bounded range.
