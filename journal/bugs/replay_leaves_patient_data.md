# A killed replay left patient data in a temporary directory

**Found by:** A model's reading of the manual, which admitted it.

**Cause:** A replay decrypts the archive into a Pebble store, and deleted that only on a normal exit. A restore's scratch store, also that of a dry run, did the same.

**Options:** A store in memory cannot hold a large state. Files that are unlinked at creation need a descriptor for each table, and leave their blocks
readable on the device. Deleting leftovers at the next start leaves them until then.

**Fix:** `osdisk.Options.IsScratch` encrypts each of Pebble's files with its own AES-CTR key, which is never stored. Neither tool appends to the store's log.

**Test:** `TestScratchEngineLeavesNoReadableRow` searches the files of an open store for keys and values, and requires that it finds them without the option.
