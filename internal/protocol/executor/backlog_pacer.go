package executor

// A backlog would drain as fast as the leader's apply loop takes results. Those precede commands, and every follower that
// is slower than the leader falls behind for as long as the drain lasts. See journal/region-loss-in-a-drain.md.

// congestedDrainPercent is the least rate of first sends, relative to that of new intents, so that a backlog still shrinks.
const congestedDrainPercent = 125

// backlogPacer bounds the reservations of one window while its partition is congested. Its zero value bounds nothing.
type backlogPacer struct {
	// These are from the beginning of the congestion. startLastSequence is 0 without one.
	startReservation, startLastSequence uint64
}

// limitReservation returns how much of requested may be reserved. reserved is the highest reservation so far.
func (p *backlogPacer) limitReservation(requested, reserved, lastSequence uint64, isCongested bool) uint64 {
	if !isCongested {
		*p = backlogPacer{}
		return requested
	}
	if p.startLastSequence == 0 {
		*p = backlogPacer{startReservation: reserved, startLastSequence: lastSequence}
	}
	return min(requested, p.startReservation+(lastSequence-p.startLastSequence)*congestedDrainPercent/100)
}
