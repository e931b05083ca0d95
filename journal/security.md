# TLS, tokens, operator actions and upgrades

## Problem

Nodes ran on loopback only, with one token that could do everything, and nothing stopped two builds from applying an entry differently.

## TLS

One port serves clients and peers, so the listener requests a client certificate without requiring one, and the transport verifies it
at the upgrade. Peers verify a URI with the cluster and node IDs instead of a host name: addresses change, and fault tests dial through
proxies. The HMAC handshake stays, since it alone authenticates peers on loopback. A removed node is refused by membership, not by a
revocation list, which would be a second thing to distribute.

`tls.Conn.Close` can block for 5 s writing `close_notify` to a stalled peer (read in Go's source, not observed), so the transport closes
the TCP connection instead.

The cost of TLS is not known. `quorate bench --rate 4000 --duration 6s --members 20000 --providers 4000 --payouts pause --node-cpus 12-23`,
with and without `--tls`, alternately, at 4f53e67, gave these µs of CPU a claim. The machine's load average was above 50 on 32 cores,
and the spread between runs exceeds any difference.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Plain | 1,455 | 1,344 | 1,053 |
| TLS | 1,695 | 1,063 | 1,129 |

## Tokens

| Option | Verdict |
|---|---|
| Signed tokens, verified without state | Revocation needs a distributed list anyway, and a signing key to guard. |
| Hashes in the control group, cached in the data directory | An old or empty disk, or a cold start of the control group from old disks, makes a revoked token valid again. |
| The same, plus a merge-only file beside each node's config | Chosen. |

A merge keeps the earliest expiry and any revocation, so order and age do not matter. That one rule gives idempotent retries, revocation
while the control group is down, and repair of a control group that has lost entries. Its price is that no token is ever deleted: 4,096 at most.

The role `monitor` was added to the five planned ones, because Prometheus would otherwise hold a token that reads patient data or proofs.

## Operator actions

Committing the record before the action fails for exactly the actions that matter most: a forced recovery happens when nothing can commit.
So the node syncs a file first, and forwards it later. Wrong guess: that effect operations already returned a receipt. They did not, so
every action was stored with leaf 0, until a test required distinct leaves.

## Patient data

The end-to-end search of logs, metrics and errors for a marker found nothing. Reading the log calls found a path that it cannot reach:
Pebble prints keys, which hold entity IDs, in some errors. A test reproduced it with `sstable.Writer`, and those errors now pass through
Pebble's own redaction.

## Upgrades

Equal versions in the handshake would forbid every rolling upgrade, and overlapping ranges alone would let a new leader propose what an old
follower applies differently. So the cluster has one version, which each entry carries, and which an operator raises. There is only
version 1 so far: the upgrade test links builds that claim other ranges, and proves the checks, not a real change of behavior. Nothing
forces a developer to take a new version; the comparison of replicas' outputs is what catches that mistake.

A node restarts by executing its binary again. The alternative, a command template for SSH, needs credentials for 300 machines and cannot
be tested on one.
