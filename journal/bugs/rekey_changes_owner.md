# Commands run by root locked the nodes out of the archive

`contracts/rekey_changes_owner`. **Found by:** An independent model tester, on fc25118.

**Symptom.** After `archive rekey` or `add-key` under sudo, the nodes' user could read neither the objects nor the key
file.

**Cause.** An atomic write replaces a file with one of the caller's.

**Fix.** Root gives each archive file and directory the owner of its parent, and each atomically replaced file its
previous owner. `add-key` also keeps the file's mode.

**Cost.** None.

**Test.** `TestWritesOfRootKeepTheOwner`, which needs root, fails without the fix. The script passes.
