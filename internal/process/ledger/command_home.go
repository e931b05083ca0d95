package ledger

import (
	"context"
	"errors"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// HomeScan is the progress of a search for the home of a logged command. It reads backwards from the command's leaf.
type HomeScan struct {
	Match audit.SearchMatch
	// Home stays empty if no archived entry has the command.
	Home string
	// next is the end of the entries that remain.
	next Position
}

// NewHomeScan begins a scan of a history that is archived up to archived.
func NewHomeScan(match audit.SearchMatch, archived Position) HomeScan {
	return HomeScan{Match: match, next: Position{min(match.Leaf.LogIndex, archived.Index), min(match.LeafIndex, archived.TreeSize)}}
}

// IsDone reports whether Home is final.
func (s HomeScan) IsDone() bool { return s.Home != "" || s.next.Index < max(s.Match.FirstLogIndex, 1) }

// AdvanceHomeScan reads one segment of the history that epochs describes.
func (a *Archive) AdvanceHomeScan(
	ctx context.Context, partition group.ID, epochs []*corepb.Epoch, scan HomeScan,
) (HomeScan, error) {
	entries, start, err := a.readSegmentAround(ctx, partition, epochs, scan.next)
	if errors.Is(err, ErrGap) {
		// The command is lost for good if an operator has accepted the gap.
		if gapEnds, _ := a.listNumbers(ctx, getGapPrefix(partition), ""); slices.Max(append(gapEnds, 0)) >= scan.next.Index {
			return HomeScan{Match: scan.Match}, nil
		}
	}
	if err != nil {
		return scan, err
	}
	for _, entry := range entries {
		if scan.Home, err = auditlog.FindCommandHome(entry.Data, scan.Match.Leaf); scan.Home != "" || err != nil {
			return scan, err
		}
	}
	scan.next = start
	return scan, nil
}
