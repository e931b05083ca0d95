package ledger

import "time"

// RetryInterval separates the attempts of a node that waits for its archive.
const RetryInterval = time.Second
