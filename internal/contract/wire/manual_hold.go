package wire

// GetStageAt returns the stage of h, which may be nil, on a partition with epoch and peerFenceUnixNanos.
func (h *ManualHold) GetStageAt(epoch uint64, peerFenceUnixNanos int64) ManualHoldStage {
	if h.GetEpoch() != epoch || h.GetPeerFenceUnixNanos() != peerFenceUnixNanos {
		return ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING
	}
	return h.GetStage()
}
