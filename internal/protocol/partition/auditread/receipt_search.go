package auditread

// A leaf does not name its home entity, and one ID may have run on several. A search
// therefore reads the home of each leaf that it finds from the entry that logged the command.
// If that leaf is a participant's, the node that has the request asks the decider for the receipt.

import (
	"context"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/dedup"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// maxSavedSearchCount bounds the unfinished searches that a replica keeps for their retries.
const maxSavedSearchCount = 256

type searchKey struct{ commandID, home string }

type savedSearch struct {
	leaves *audit.ReceiptSearch
	// receipt is that of a leaf whose home is not yet compared, or nil. homeScan is valid while it is set.
	receipt  *wire.Receipt
	homeScan ledger.HomeScan
}

// savedSearches lets a retry continue a search that is longer than one request's timeout.
type savedSearches struct {
	// machine is the one whose tree the searches have read.
	machine *core.Machine
	byKey   map[searchKey]*savedSearch
}

func (s *savedSearches) openSearch(machine *core.Machine, key searchKey) *savedSearch {
	if s.machine != machine {
		s.machine, s.byKey = machine, map[searchKey]*savedSearch{}
	}
	if s.byKey[key] == nil {
		for evictedKey := range s.byKey {
			if len(s.byKey) < maxSavedSearchCount {
				break
			}
			delete(s.byKey, evictedKey)
		}
		commandID := []byte(key.commandID)
		s.byKey[key] = &savedSearch{leaves: machine.GetTree().NewReceiptSearch(commandID, dedup.GetEarliestRunUnixNanos(commandID))}
		if machine.HasDeciderReceipts() {
			s.byKey[key].leaves.IncludeParticipants()
		}
	}
	return s.byKey[key]
}

// searchReceipt looks in the audit tree for a command whose dedup record may have been collected.
func (a *Reader) searchReceipt(r *request.Request, key searchKey) {
	search := a.searches.openSearch(a.GetMachine(), key)
	if search.receipt != nil {
		a.compareHome(r, key, search)
		return
	}
	a.runSearch(r, search.leaves, func(response *wire.Response) {
		if response.Receipt == nil {
			a.finishSearch(r, key, wire.NewErrorResponse(wire.Code_CODE_TOO_OLD, "command ID is older than the dedup "+
				"retention, and is not among the first %d leaves after its time", audit.MaxSearchedLeaves))
			return
		}
		// A concurrent request may have found the same leaf.
		if search.receipt != nil || a.beginHomeScan(search, response.Receipt) {
			a.compareHome(r, key, search)
		}
	})
}

// runSearch calls done with a response that has the receipt of the next match, if there is one.
func (a *Reader) runSearch(r *request.Request, search *audit.ReceiptSearch, done func(*wire.Response)) {
	tree := a.GetMachine().GetTree()
	a.readFromTree(r, audit.NewArchived(), func() (*wire.Response, error) {
		receipt, isDone, err := tree.AdvanceSearch(search)
		if !isDone || err != nil {
			return nil, err
		}
		return &wire.Response{Receipt: receipt}, nil
	}, done)
}

// serveDeciderReceipt rebuilds the receipt of the leaf that a participant's leaf names.
func (a *Reader) serveDeciderReceipt(r *request.Request, operation *wire.ReceiptRequest) {
	answer := func(response *wire.Response) {
		if response.GetReceipt() == nil {
			// The command has run, so too_old would invite a second run.
			response = wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "a leaf with the command ID names leaf %d of partition %d, "+
				"which is not its receipt: the ID has another home, or that partition has lost history", operation.DeciderLeafIndex, a.ID)
		}
		a.HoldAnswer(r, response)
	}
	if operation.DeciderLeafIndex >= a.GetMachine().GetTree().GetSize() {
		answer(nil)
		return
	}
	a.runSearch(r, audit.NewExactReceiptSearch(operation.CommandId, operation.DeciderLeafIndex), answer)
}

func (a *Reader) finishSearch(r *request.Request, key searchKey, response *wire.Response) {
	delete(a.searches.byKey, key)
	a.HoldAnswer(r, response)
}

// beginHomeScan searches the entries that are not archived. It returns false if they cannot be read.
func (a *Reader) beginHomeScan(search *savedSearch, receipt *wire.Receipt) bool {
	local, match := a.GetMachine().GetLedger(), search.leaves.GetMatch()
	home, err := local.FindCommandHome(match)
	if !a.CheckRead(err) {
		return false
	}
	state := local.GetArchiveState()
	search.homeScan = ledger.NewHomeScan(match, ledger.Position{Index: state.ArchivedIndex, TreeSize: state.ArchivedTreeSize})
	search.homeScan.Home, search.receipt = home, receipt
	return true
}

// compareHome answers r with search.receipt if its command has the home of key, and otherwise goes on to the next leaf.
func (a *Reader) compareHome(r *request.Request, key searchKey, search *savedSearch) {
	switch scan := search.homeScan; {
	case !scan.IsDone():
		a.advanceHomeScan(r, key, search)
	// A sent command has no logged request. The runtime derives its ID, which is unique.
	// A request in an accepted gap is unknown too. To deny its receipt would invite a second run, so the answer says that.
	case scan.Home == "" || scan.Home == key.home:
		isUnverified := scan.Home == "" && !auditlog.IsUniqueID(search.receipt.CommandId)
		a.finishSearch(r, key, &wire.Response{Receipt: search.receipt.CloneVT(), IsHomeUnverified: isUnverified})
	default:
		search.leaves.SkipMatch()
		search.receipt = nil
		a.searchReceipt(r, key)
	}
}

// advanceHomeScan keeps the result of its read also if r has timed out.
func (a *Reader) advanceHomeScan(r *request.Request, key searchKey, search *savedSearch) {
	epochs, started := a.GetMachine().GetLineage().ListEpochs(), search.homeScan
	var advanced ledger.HomeScan
	a.readArchive(r, func(ctx context.Context) (err error) {
		advanced, err = a.Archive.Client.AdvanceHomeScan(ctx, a.ID, epochs, started)
		return err
	}, func() {
		// A concurrent request may have advanced further.
		if search.homeScan == started {
			search.homeScan = advanced
		}
		switch {
		case r.IsAnswered():
		case search.receipt == nil:
			a.searchReceipt(r, key)
		default:
			a.compareHome(r, key, search)
		}
	})
}
