# A retained file with another group's content was streamed

**Found by** a model tester, on real processes.

**How it showed.** Two partitions were at the same index when a node stopped. The content of one's `retained-*` file was copied over the other's. The returning node received and executed the other partition's entries, and the nodes logged `replicas have diverged`.

**Cause.** A read verified an entry's checksum and index, and neither names a group. A start compares only the term of the last file's entry at the log's base.

**Fix.** Each checksum is masked with the file's number, which is random for each sequence of files. Blocks of any other file now fail it, which costs a snapshot. No release has the earlier format.

**Test.** `TestRetainedFileWithTheContentOfAnotherGroupYieldsNoEntry` in `internal/protocol/storage`.
