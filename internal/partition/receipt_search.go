package partition

// A leaf does not name its home entity, and one ID may have run on several. A search
// therefore reads the home of each leaf that it finds from the entry that logged the command.

import (
	"context"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/wire"
)

// maxSavedSearchCount bounds the unfinished searches that a replica keeps for their retries.
const maxSavedSearchCount = 256

type searchKey struct{ commandID, home string }

// savedSearches lets a retry continue a search that is longer than one request's timeout.
type savedSearches struct {
	// machine is the one whose tree the searches have read.
	machine *core.Machine
	byKey   map[searchKey]*audit.ReceiptSearch
}

func (s *savedSearches) openSearch(machine *core.Machine, key searchKey) *audit.ReceiptSearch {
	if s.machine != machine {
		s.machine, s.byKey = machine, map[searchKey]*audit.ReceiptSearch{}
	}
	if s.byKey[key] == nil {
		for evictedKey := range s.byKey {
			if len(s.byKey) < maxSavedSearchCount {
				break
			}
			delete(s.byKey, evictedKey)
		}
		commandID := []byte(key.commandID)
		s.byKey[key] = machine.GetTree().NewReceiptSearch(commandID, core.GetEarliestRunUnixNanos(commandID))
	}
	return s.byKey[key]
}

// searchReceipt looks in the audit tree for a command whose dedup record may have been collected.
func (a *auditReader) searchReceipt(r *request, key searchKey) {
	tree, search := a.partition.machine.GetTree(), a.searches.openSearch(a.partition.machine, key)
	a.readFromTree(r, audit.NewArchived(), func() (*wire.Response, error) {
		receipt, isDone, err := tree.AdvanceSearch(search)
		if !isDone || err != nil {
			return nil, err
		}
		return &wire.Response{Receipt: receipt}, nil
	}, func(response *wire.Response) {
		if response.Receipt == nil {
			a.finishSearch(r, key, wire.NewErrorResponse(wire.Code_CODE_TOO_OLD, "command ID is older than the dedup "+
				"retention, and is not among the first %d leaves after its time", audit.MaxSearchedLeaves))
			return
		}
		a.findHome(r, search.GetMatch(), func(home string) {
			// A sent command has no logged request. The runtime derives its ID, which is unique.
			// A request in an accepted gap is unknown too. To deny its receipt would invite a second run.
			if home == "" || home == key.home {
				a.finishSearch(r, key, response)
				return
			}
			search.SkipLeaf(response.Receipt.LeafIndex)
			a.searchReceipt(r, key)
		})
	})
}

func (a *auditReader) finishSearch(r *request, key searchKey, response *wire.Response) {
	delete(a.searches.byKey, key)
	a.partition.holdAnswer(r, response)
}

// findHome calls done with the home of the logged command that match records, or "" if there is none.
func (a *auditReader) findHome(r *request, match audit.SearchMatch, done func(home string)) {
	p := a.partition
	ledger, epochs := p.machine.GetLedger(), p.machine.GetLineage().ListEpochs()
	home, err := ledger.FindCommandHome(match)
	if !p.checkRead(err) {
		return
	}
	state := ledger.GetArchiveState()
	if home != "" || state.ArchivedIndex < max(match.FirstLogIndex, 1) {
		done(home)
		return
	}
	archivedIndex, archivedTreeSize := state.ArchivedIndex, state.ArchivedTreeSize
	a.readArchive(r, func(ctx context.Context) (err error) {
		home, err = p.config.Archive.Client.FindCommandHome(ctx, p.config.ID, epochs, match, archivedIndex, archivedTreeSize)
		return err
	}, func() {
		if !r.IsAnswered() {
			done(home)
		}
	})
}
