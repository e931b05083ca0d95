# Partition 0 keeps the record of every job (open)

`job_records_stay`. **Found by** a model reviewer, from the manual.

**How it shows.** A finished job keeps its key, caller, counts and up to 1,000 failures for good. Its request is deleted.

**Why it stays open.** The record is what makes a repeated `Start` a repeat. A job's ID is any text and has no time, so once the record is gone, nothing tells a late repeat from a new job, and a payment run would run again.
A floor like that of effect keys needs a date in the ID, which released modules do not have.

A quota was considered, and not built. Without an expiry it is a limit for life, which a monthly job reaches in the end. And a start is a send, so its command has committed when partition 0 counts it:
a refused start would be dropped, which loses work, or stay as a failed send, with which one tenant could fill the queue of the whole module.

**Artifacts.** Only a deployer adds one, and the catalog's 16 MiB bound their number, but not their sum. A quota without a deletion would in the end refuse the deployment of a fix.
A deletion must first show that no send, intent, job or rollback on any partition names the version.

**Test.** `TestRecordOfAFinishedJobIsCollected` in `internal/core` is the expected failure.
