package executor

// A leader that was paused or cut off does not know what its successor has committed: a pause, or an operator's
// resolution of an intent. The gateway's deduplication covers neither. So a send starts only within
// SendLeaseDuration of the start of a majority round that confirmed this leader. The round's end would not do,
// because its acknowledgements may have waited in a socket throughout a pause.

import "time"

const (
	// SendLeaseDuration is how long a deposed leader may still start sends.
	SendLeaseDuration = 2 * time.Second
	// sendLeaseRenewalPeriod is the interval between rounds while intents are pending.
	sendLeaseRenewalPeriod = SendLeaseDuration / 4
)

// sendLease belongs to its executor's loop. The zero value has expired.
type sendLease struct {
	expiry instant
	// roundStartTime is the start of the latest round.
	roundStartTime  instant
	isRoundInFlight bool
}

// hasSendLease also requires the archive lease: a majority can confirm the leader of a cluster that a restore has replaced.
func (e *Executor) hasSendLease() bool {
	return e.now.getTimeUntil(e.lease.expiry) > 0 && e.hasArchiveLease()
}

func (e *Executor) hasArchiveLease() bool {
	return e.dispatcher.config.HasArchiveLease == nil || e.dispatcher.config.HasArchiveLease()
}

// renewSendLease starts a round if one is due.
func (e *Executor) renewSendLease() {
	lease := &e.lease
	if lease.isRoundInFlight || e.now.getGapSince(lease.roundStartTime) < sendLeaseRenewalPeriod {
		return
	}
	lease.roundStartTime, lease.isRoundInFlight = e.now, true
	e.outbox.ConfirmLeadership(func(isConfirmed bool) {
		if lease.isRoundInFlight = false; isConfirmed {
			lease.expiry = lease.roundStartTime.addDuration(SendLeaseDuration)
			e.scheduleRun()
		}
	})
}
