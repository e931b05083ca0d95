# Partition 0 keeps the record of every job (open)

`job_records_stay`. **Found by** a model reviewer, from the manual.

**How it shows.** A finished job keeps its key, caller, counts and up to 1,000 failures for good. Its request is deleted.

**Why it stays open.** The record is what makes a repeated `Start` a repeat. A job's ID is any text and has no time, so once the record is gone, nothing tells a late repeat from a new job, and a payment run would run again.
A floor like that of effect keys needs a date in the ID, which released modules do not have.

**Test.** `TestRecordOfAFinishedJobIsCollected` in `internal/core` is the expected failure.
