# A file that is submitted through a link runs twice

**Found by** a model tester.

**How it showed.** `submit --file latest.jsonl`, and then the same with the link's target, committed each line twice.

**Cause.** The log of IDs was named after the path, not the file.

**Fix.** The path is resolved first. Hard links have no canonical name, so their first run needs `--id-log`. An extended attribute on the input would cover renames too, but needs write access and a file system that has them.

**Tests.** `TestEveryNameOfAFileHasOneLogOfIDs` in `internal/command/requestfile`.
