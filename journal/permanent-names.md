# Refusing deployments that orphan data

## Problem

A renamed table deployed, and its balances read 0. The compatibility check compared only names that both versions had.

## Decision

A new version must have, or list in `Module.Dropped`, each permanent name of every earlier version. The leader checks this before
it proposes, so no entry is applied differently.

- **Every version, not the active one.** After a rollback, the active version lacks a table that still has rows. A comparison with it
  would let the next version rename that table. The price is that entries stay in the source, like reserved field numbers.
- **Strings, not typed declarations.** The error can print exactly the text to add. A misspelt entry is harmless: the refusal remains.
- **Manifests, not stored data.** Asking the partitions whether a table is empty races with commands, and fails while one is down.
- **Send targets and handlers need no entry.** A pending send falls back on the version that accepted it.

## Rollback

An earlier version cannot declare a drop of a later name. Refusing every rollback that hides a name would block the usual
emergency, undoing a release that added something, so that is allowed and the CLI prints the hidden names. A rollback that also revives
a name is the rename again, with stale balances in place of zeros, and is refused. A force flag was rejected: a build of the earlier
sources with `Dropped` does the same, and leaves the decision in the code hash.
