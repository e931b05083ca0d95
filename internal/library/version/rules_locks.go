package version

// LockWaitAges gives each lock to the command, query or send that has waited longest, whatever the stamp of its ID.
const LockWaitAges Rule = Fifth
