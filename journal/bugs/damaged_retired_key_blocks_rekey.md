# A damaged retired key failed every rekey

`damaged_retired_key_blocks_rekey`. **Found by** a model, as a lead without a script.

**How it showed:** With a truncated object in `retired-keys/`, the last step of `archive rekey` failed, even if the key file still had that key.

**Cause:** The step reads all retired keys before it writes them, and stopped at the damage.

**Fix:** A damaged object yields no key, and is replaced if the key file has its key. An object that needs a lost key still fails the rekey, except a scope record, which counts as unknown.

**Test:** `TestSaveRetiredKeysReplacesADamagedObject` in `internal/process/blobstore`.
