# Caveats about payments that have no fix

**Found by** a model that collected the caveats of the manual and the journal. Each was judged by reading the code; none was run again.

| Name | Why nothing changes |
|---|---|
| `late_request_passes_pause` | A request that has left the node can be delayed without bound, and no message recalls it. Only its receiver can refuse it, which is what `Not-After` asks for. A pause, a review and matching each wait for that time. |
| `visit_finishes_during_hold` | An attempt that is undecided at the cut must end with its outcome, since its decider may have committed. Its intent then waits in a held outbox like that of any command during a hold, and every intent that is unfinished at a manual release is only looked up. |
| `lost_restriction_is_only_listed` | A lost restriction is an open record, which stops the handlers and the release until the cluster shows its remedy or an operator acknowledges that one key. Applying it again would undo a restore that was made to undo it. |
| `gateway_url_secret_logged` | It was [fixed](gateway_url_query_is_archived.md) under another name. |
| A send or a visit that runs again after a restore | The restore has discarded its first run together with all that it wrote, so it runs once in the history that remains, with the same effect keys. Not running it would lose it. |
| A callback up to 2 s after its answer | That needs a node with 80 replicas and a partition with about one command a second, where the call itself has waited up to 13 s for the archive. The bound of 300 ms holds for 8 replicas, and the manual now says so. Keeping it everywhere would cost part of the 10% of CPU time that the wait saves there. |
