# A node that had missed URL changes could not return

`operations/set_url_stale_topology`. Found by an independent model tester, on real processes.

## How it showed

It exited at each start with a false message, although its config had every registered URL.

## Cause

Its cached topology replaced the config's peers, and it fetched a newer one only from the cached URLs.

## Fix

Without a token lease, a node dials the config's and the cache's addresses in turn, 2 s each, and asks them for the catalog. It never admits a node that
its cache lists as removed. It exits only if no peer reaches it either. The log no longer advises undoing a peer's `set-url`, and that
command repeats a refusal for 6 s, since nodes notice a stop at different times.

## Cost

A node without a lease whose config is outdated reaches the moved peers only half of the time.

## Tests

`TestNodeReturnsAfterEveryURLHasChangedWithoutIt`, on real processes.
