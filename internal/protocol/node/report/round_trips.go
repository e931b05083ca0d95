package report

import "time"

// updateTickRoundTrip tells the ticker the longest time in which a partition that this node leads reaches its quorum.
func (r *Reporter) updateTickRoundTrip() {
	var longest time.Duration
	for hosted := range r.Directory.ListHosted {
		if status := hosted.Entry.Status.Load(); status.Leading && hosted.Partition != nil {
			longest = max(longest, r.RoundTrips.GetQuorumRoundTrip(status.Voters))
		}
	}
	r.Ticker.SetRoundTrip(longest)
}
