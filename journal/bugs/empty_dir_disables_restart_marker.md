# A node refused the `emptyDir` that the manual recommends for its restart marker

**Found by** a model tester, who imitated a deployment in containers.

**How it showed.** With `RUNTIME_DIRECTORY` at mode 1777, a restart of all processes was a cold start, which held the payments.

**Cause.** The directory itself had to be private, although the default is a private subdirectory of a shared one.

**Fix.** The node uses a private subdirectory of a shared directory with the sticky bit. Without that bit it still refuses, since another user could rename the subdirectory.

**Test.** `TestSharedRuntimeDirectoryIsUsedOnlyWithTheStickyBit` in `internal/protocol/restartmarker/markerfile`.
