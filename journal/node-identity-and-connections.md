# Connections, clones and URLs

## Idle connections

21,000 connections without a token used up the descriptors, and the node exited with "too many open files".

| Option | Verdict |
|---|---|
| A shorter header timeout | Only changes the rate that it takes. |
| Stop accepting at a limit | The store survives, but idle connections then lock out peers and clients. |
| At the limit, close the oldest connection that has not authenticated | Chosen. Clients are protected up to three quarters of the limit, so a peer always gets in. |

## A cloned node

Two processes with one identity replaced each other's connections, and both were heard as one voter.

| Option | Verdict |
|---|---|
| Notice that process IDs alternate, and warn | Both are still heard, and nothing says which is right. |
| The first process keeps its connections | After a power loss its half-open connections delay the restarted one, and peers can choose differently. |
| The process that answers at the registered address is the node | Chosen. All peers reach the same verdict, at the cost of one more handshake for each restart and peer. |

A peer that cannot reach that address accepts the dialer, or a one-way partition would become a full one. A clone with the
same address on a separate network is therefore not noticed, until a peer sees both.

## A node's URL

Peers dial the registered URL, so a node that listened at an edited one sent heartbeats and received nothing.

Registering whatever the config says would let a clone take the node over. Refusing to start on a difference fails for a node
whose URL was changed while it was down, since its cached topology is outdated. So a node exits only if its URL differs and it has
no token lease, which shows that its peers do not reach it. `cluster set-url` needs the node to be down: the change then commits
without it, so a mistyped URL can always be undone. The control log holds whole topologies, so no protocol version is needed.

## SIGHUP

Exiting with a failure would have made systemd restart the node, but would still cost a voter for a signal that usually means
"reload". A node now ignores it.
