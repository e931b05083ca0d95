# A path with `..` replaced another file

`parent_path_overwrites_other_file`. **Found by** an independent model tester. It was a regression of [an earlier fix](key_file_link_is_replaced.md), and never released.

**How it showed:** In a working directory that was entered through a symbolic link, `archive add-key ../keys` read the right file, and replaced one beside the link.

**Cause:** `ResolveLinkTarget` used `filepath.Abs` and `filepath.Join`, which remove `..` lexically. The kernel applies it to the link's target.

**Fix:** If a path has `..`, the links of its directory are resolved before it is cleaned. This covers every atomic write and the feed's cursor files.

**Test:** `TestAtomicWriteResolvesParentDirectoriesAsTheKernelDoes` in `internal/library/config` fails without the fix.
