package version

// StagedLogEntries lets a node copy the log of a stalled group in steps, which earlier releases cannot read.
const StagedLogEntries Rule = Fifth
