package wire

// hotBusyShare is where commands begin to queue for a partition's apply loop. A leader's loop also proposes and replies, which BusyShare omits.
const hotBusyShare = 0.5

// GetCommandRate returns the commands a second that the partition has decided or taken part in.
func (l *PartitionLoad) GetCommandRate() float64 { return l.GetDecidedRate() + l.GetParticipatedRate() }

// IsHot reports whether the partition is near its limit, which no further processor raises.
func (l *PartitionLoad) IsHot() bool { return l.GetBusyShare() >= hotBusyShare }

// GetBusiestEntityShare returns the share of the commands that have written the busiest entity, or 0 if none stands out.
func (l *PartitionLoad) GetBusiestEntityShare() float64 {
	if len(l.GetBusiestEntities()) == 0 {
		return 0
	}
	return l.BusiestEntities[0].CommandRate / l.GetCommandRate()
}
