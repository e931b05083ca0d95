# A new key replaced the link to the key file

`key_file_link_is_replaced`. **Found by** an independent model tester, with `backup/key_file_link_is_replaced`.

**How it showed:** The key file was a symbolic link to a durable volume. After `archive add-key` or `backup create --new-key`, only the local machine had the new key.

**Cause:** An atomic write renamed its temporary file over the link.

**Fix:** Every atomic write replaces the link's target, so this also covers configs, cluster files and certificates. [Cursor files](cursor_link_is_replaced.md) use the same code.

**Cost:** The target's directory must be writable.

**Test:** `TestAddKeyWritesTheTargetOfALink` in `internal/process/blobstore` fails without the fix.
