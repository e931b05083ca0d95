# An independent test of the payment gate

A model that had not written output commit, stable decisions, answer attribution or the new claim rules read their code, and then ran them on real processes.
It looked for a second or wrong payment, an unstable send, a lost decision, and payouts that stay stuck. Each run was made once.

## Findings

All came from reading the code. No random run added one.

| Finding | State |
|---|---|
| [A pause missed a gateway that only some nodes had](bugs/pause_omits_unconfigured_gateway.md) | Fixed |
| [A leader without the gateway confirmed an unstable resolution](bugs/unconfigured_gateway_confirms_resolution.md) | Fixed |
| [A URL's password was logged](bugs/url_credential_in_log.md) | Fixed |
| [A quoted key header settled no send](bugs/quoted_key_header_settles_nothing.md) | Fixed |
| [A valid claim above 10^12 cents was rejected](bugs/valid_claim_exceeds_cap.md) | Fixed |
| [An empty `effective_date` removed dated fees](bugs/empty_effective_date_replaces_fees.md) | Fixed |
| [A restart of all nodes forgets the frontier](bugs/restart_forgets_frontier.md) | Fixed: nodes store the frontier |

## What held

**Attribution.** A mock bank declined every odd amount. Before a quarter of its answers on a used connection it wrote a surplus one: a copy of the previous answer with or without its key,
or a keyless 200, 400, 401 or 402. After an eighth of all answers it wrote a late copy. Six variants of 600 payouts covered HTTP and TLS, with and without a look-up, with keys
always, mostly and never, and bulk calls. Every provider's settled and failed totals equalled the bank's, and no intent stayed in review.

**A write that is delayed past a restore's marker.** A mock S3 server held back the segments of a running original with one node and four partitions, while 600 more claims were acknowledged.

| The writes complete | The original's further payouts | The restored cluster |
|---|---|---|
| Right after the marker | 0 | It exited as stale. After a second restore, all 800 claims had been sent once. |
| Once the restored cluster serves | 0 | It paid the one unpaid claim that it had kept. No payment was lost. |

**Claims.** A separate model of the contract, which derives yearly totals from its list of claims, predicted about 4,400 answers over HTTP. The tester had read the module before writing it.
The run began with the binary and module of `9722a29` on three nodes. It continued through a rolling upgrade, a pause across `finalize-upgrade`, the new module's deployment and a cold start.
It had 116 renewals, 437 replacements and 258 reversals, drawn from old and new rows. No answer differed, and each of 806 payouts was sent once.

## Read, but not run

- Every first call passes `countSendable`, and each later one `DecideAction`. Delegates and bulk calls take only such calls, with their lease. Callbacks, timers and resends take a new sequence.
- A deposed leader writes no segment beyond its released index. A follower needs a receiver's record of a released entry, and the same root.
- **Wrong guess:** that a batch can name an empty Raft entry, which no follower could archive. It names the session token's position instead.
- **Wrong guess:** that pacing slows the backlog after an outage of the archive. It applies only to intents younger than 4 s.

## Left as it is

- An undated fee removes dated ones. The contract says that it replaces the fee for later claims, and only a date restricts that.
- A dated fee keeps fees with later dates. The contract can be read either way, and this reading makes the order of loading irrelevant.
- A pause does not cover a gateway that neither the answering node's config nor any deployed module names. Such a gateway has no intent until a later deployment.
- A URL's path and query are logged, because they can select an account. The manual says to put no secret there.
