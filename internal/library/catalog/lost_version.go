package catalog

// A restore, or a cold start of the control group, can lose deployments. The retry of a command that only a
// lost version accepts then reaches no partition, and its refusal must not say that the command never ran.

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
)

// MayPrecedeEpoch reports whether a command ID of idTime may be older than the control group's epoch.
func (c *Catalog) MayPrecedeEpoch(idTime time.Time) bool {
	// The epoch's time is rounded down to a second, and an ID may be a second ahead.
	return idTime.Before(time.Unix(group.GetEpochUnixSeconds(c.source.GetEpoch())+2, 0))
}

// ConvertRetryRefusal returns the answer to a command that c refuses, and whose ID of idTime may have been sent before. c may be nil.
func (c *Catalog) ConvertRetryRefusal(refusal *Error, clusterID string, idTime time.Time) *Error {
	const lostVersionText = "; if the command was sent before, it may have run under a module version that "
	_, restoreUnixMicros := config.SplitClusterID(clusterID)
	switch {
	case c == nil || refusal.Code != wire.Code_CODE_INVALID_REQUEST && refusal.Code != wire.Code_CODE_NOT_FOUND:
	case idTime.UnixMicro() < restoreUnixMicros:
		return &Error{Code: wire.Code_CODE_TOO_OLD, Message: refusal.Message + lostVersionText + "a restore has lost"}
	case c.source.GetHasColdStart() && c.MayPrecedeEpoch(idTime):
		// Its partition may have no fence, so the ID can still run.
		return &Error{
			Code:    wire.Code_CODE_OUTCOME_UNKNOWN,
			Message: refusal.Message + lostVersionText + "a cold start has lost; deploy that version again, or look for the receipt",
		}
	}
	return refusal
}
