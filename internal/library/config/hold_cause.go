package config

// HoldCause is a reason why a restored history may lack intents that a gateway has received.
type HoldCause string

// The values are stored in configs and restore markers.
const (
	// HoldCauseEarlierCut means that --until or --no-roll-forward has omitted part of the latest consistent cut.
	HoldCauseEarlierCut HoldCause = "earlier_cut"
	// HoldCauseNewArchive means that --new-archive was used, or that the archive has an accepted gap after the cut.
	HoldCauseNewArchive HoldCause = "new_archive"
	// HoldCauseAcceptedLoss means that a cold start has continued behind the archive.
	HoldCauseAcceptedLoss HoldCause = "accepted_loss"
	// HoldCauseEarlierProtocol means that the history ends below protocol 4, which sends intents before it archives them.
	HoldCauseEarlierProtocol HoldCause = "earlier_protocol"
	// HoldCauseUnreadableHistory means that the last lost entries in the archive cannot be read, so their time is unknown.
	HoldCauseUnreadableHistory HoldCause = "unreadable_history"
	// HoldCauseLostPayment means that a gateway has paid a key that the history lacks, has with another body, or has declined.
	HoldCauseLostPayment HoldCause = "lost_payment"
)

// DiscardsHistory is true if an operator has chosen to continue without acknowledged history.
func (c HoldCause) DiscardsHistory() bool {
	return c == HoldCauseEarlierCut || c == HoldCauseNewArchive || c == HoldCauseAcceptedLoss
}
