package version

// LockWaitAges gives each lock to the command, query or send that has waited longest, whatever the stamp of its ID.
const LockWaitAges Rule = Fifth

// MarkedPeerOverload tells the home that an attempt has ended for the budget of an entry, and not for an outage.
const MarkedPeerOverload Rule = Fifth
