package version

// StagedLogEntries lets a node copy the log of a stalled group in steps, which earlier releases cannot read.
const StagedLogEntries Rule = Fifth

// BoundedRangeDeletions deletes the markers of a job's run, and a backlog of expired dedup records, over several entries.
const BoundedRangeDeletions Rule = Fifth
