package ledger

// The third release acknowledged a resolution or a discard before it archived the entry, but after it had written a
// record of it. For the last seconds of its history, those records are the only trace. Nothing writes them any more.

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

const recordedDecisionPrefix = "ledger/resolutions/"

// recordedDecision is the third release's format. Key is empty if the archive has lost earlier records.
type recordedDecision struct {
	Gateway     string `json:"gateway"`
	Key         string `json:"key"`
	AppliedBody string `json:"applied_body"`
	DiscardID   string `json:"discard_id"`
}

// listRecordedDecisions returns those that the third release has recorded for partition
// from sinceUnixNanos on. A record precedes its entry, which may be kept, lost or never committed.
func (a *Archive) listRecordedDecisions(ctx context.Context, partition group.ID, sinceUnixNanos int64) ([]LostDecision, error) {
	names, err := a.store.List(ctx, recordedDecisionPrefix)
	if err != nil {
		return nil, err
	}
	var decisions []LostDecision
	for _, name := range names {
		timeText, suffix, _ := strings.Cut(strings.TrimPrefix(name, recordedDecisionPrefix), "-")
		unixNanos, err := strconv.ParseInt(timeText, 16, 64)
		if err != nil || unixNanos < sinceUnixNanos || !strings.HasPrefix(suffix, fmt.Sprintf("%04x", uint32(partition))) || !IsArchiveName(name) {
			continue
		}
		encoded, err := a.store.Read(ctx, name)
		if err != nil && !blobstore.IsUndecryptable(err) {
			return nil, fmt.Errorf("read %s: %w", name, err)
		}
		var record recordedDecision
		if err != nil || json.Unmarshal(encoded, &record) != nil {
			record = recordedDecision{}
		}
		decision := LostDecision{Target: record.Key, Gateway: record.Gateway, Time: time.Unix(0, unixNanos).UTC()}
		switch {
		case record.Key == "":
			decision.Action, decision.Target = "unreadable", recordedDecisionPrefix
		case record.DiscardID != "":
			decision.Action = "discard_sends"
		case record.AppliedBody != "":
			decision.Action, decision.IsResolution, decision.Payment = "resolve_applied", true, json.RawMessage(record.AppliedBody)
		default:
			decision.Action, decision.IsResolution = "resolve_declined", true
		}
		decisions = append(decisions, decision)
	}
	return decisions, nil
}
