package sim

// In some seeds, the module tickets changes indexed rows and scans them, while an operator deploys and rolls back versions
// with other indexes. Package invariants compares each index with its table after every entry. This file checks what clients see.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/limits"
)

const (
	firstIndexSeed, indexSeedLimit = 11_000_000, 12_000_000

	ticketsDirectory = "internal/testmodules/tickets"
	ticketsModule    = "tickets"

	deskCount, ticketKeyCount, ticketOwnerCount = 4, 4, 2
	// deletedTicketKey is the only one that is ever deleted.
	deletedTicketKey = ticketKeyCount - 1
	// wideTagCount tags of one row make a build take several steps, and fill a page from one partition.
	wideTagCount = 520

	maxTicketInterval          = 80 * time.Millisecond
	maxScanInterval            = 120 * time.Millisecond
	maxIndexDeploymentInterval = 2500 * time.Millisecond

	counterCompleteScan  = "outcome.index_scan_completed"
	counterForbiddenScan = "outcome.index_scan_forbidden"
)

var indexCounterNames = []string{counterCompleteScan, counterForbiddenScan}

func isIndexSeed(seed uint64) bool {
	return combinesFeature(seed, featureIndexes) ||
		firstIndexSeed <= seed && seed < indexSeedLimit && version.SecondaryIndexes.AppliesAt(getUpgradePlan(seed).initialVersion)
}

type ticketAddress struct {
	DeskID string `json:"desk_id"`
	Key    string `json:"key"`
}

type ticket struct {
	Owner    string   `json:"owner"`
	Revision int64    `json:"revision"`
	Priority int64    `json:"priority"`
	IsClosed bool     `json:"is_closed"`
	Tags     []string `json:"tags"`
}

type listedTicket struct {
	ticketAddress
	Ticket ticket `json:"ticket"`
}

type ticketPage struct {
	Tickets     []listedTicket `json:"tickets"`
	Cursor      string         `json:"cursor"`
	DeskTickets []listedTicket `json:"desk_tickets"`
}

// ticketScan is a list_tickets request with what its pages have shown so far.
type ticketScan struct {
	Owner       string `json:"owner"`
	Index       string `json:"index"`
	Prefix      string `json:"prefix"`
	Limit       int    `json:"limit"`
	Cursor      string `json:"cursor"`
	ReadsDeskID string `json:"reads_desk_id"`

	isSessionRead, hasTenant bool
	restoreTime              time.Duration
	// minRevisions were acknowledged before the first page.
	minRevisions map[ticketAddress]int64
	listed       []listedTicket
}

type indexWorkload struct {
	*simulation
	// codeHashes is empty in a seed without indexes. Its first version is the module's own.
	codeHashes   [][]byte
	lastRevision int64
	// isRejected has the revisions whose command rejects after its writes.
	isRejected map[int64]bool
	// desksByRevision has the two desks that each command writes.
	desksByRevision map[int64][2]int
	// restoreTime is that of the rollback after which the remaining fields were reset.
	restoreTime time.Duration
	revisions   map[ticketAddress]int64
	session     client
}

// addClaimIndexes puts the rows that callbacks, declared updates and expiry change under the invariant.
func (w *indexWorkload) addClaimIndexes(manifest *wire.Manifest) {
	if !version.SecondaryIndexes.AppliesAt(w.upgradePlan.initialVersion) {
		return
	}
	for _, entityType := range manifest.EntityTypes {
		for _, table := range entityType.Tables {
			index := &wire.TableIndex{Name: entityType.Name + "_" + table.Name, EntityType: entityType.Name, Table: table.Name}
			for _, field := range table.Row {
				if !field.Repeated && field.Kind == wire.FieldKind_FIELD_KIND_INT && len(index.KeyFields) < limits.MaxIndexFieldCount {
					index.KeyFields = append(index.KeyFields, field.Name)
				}
			}
			if len(index.KeyFields) > 0 && table.Kind != wire.TableKind_TABLE_KIND_REFERENCE {
				manifest.Indexes = append(manifest.Indexes, index)
			}
		}
	}
}

// replaceIndexes returns a change after which the module has only unused indexes. Two such versions displace all others.
func replaceIndexes(namePrefix string) func(*wire.Manifest) {
	return func(manifest *wire.Manifest) {
		manifest.Indexes = nil
		for number := range limits.MaxIndexCount {
			manifest.Indexes = append(manifest.Indexes, &wire.TableIndex{
				Name: fmt.Sprint(namePrefix, number), EntityType: "desk", Table: "tickets", KeyFields: []string{"revision"},
				Filters: []*wire.IndexFilter{{Field: "owner", Values: [][]byte{[]byte("nobody\x00")}}},
			})
		}
	}
}

// changeManifest returns module with another manifest.
func changeManifest(module *compiledModule, change func(*wire.Manifest)) *compiledModule {
	manifest, changed := module.schema.Manifest.CloneVT(), &compiledModule{artifact: module.artifact.CloneVT(), program: module.program}
	change(manifest)
	changed.artifact.Manifest = wire.Marshal(manifest)
	return changed
}

// deployTickets precedes every backup. It ends with a build of the module's own indexes over existing rows.
func (w *indexWorkload) deployTickets() {
	w.isRejected, w.desksByRevision, w.revisions = map[int64]bool{}, map[int64][2]int{}, map[ticketAddress]int64{}
	deploy := func(change func(*wire.Manifest)) {
		deployed := w.waitForSuccess(w.createDeploymentOf(changeManifest(w.module.examples[ticketsModule], change)))
		w.codeHashes = slices.Insert(w.codeHashes, 0, deployed.CodeHash)
	}
	deploy(replaceIndexes("first"))
	wide := ticket{Owner: "wide", Revision: 1}
	for number := range wideTagCount {
		wide.Tags = append(wide.Tags, fmt.Sprintf("b%03d", number))
	}
	w.waitForSuccess(w.createPut(0, 0, "big", wide, "")) // Its key precedes the others.
	deploy(replaceIndexes("second"))
	deploy(func(manifest *wire.Manifest) { manifest.Indexes[0].KeyFields[1] = "revision" })
	deploy(func(*wire.Manifest) {})
}

func (w *indexWorkload) startTickets() {
	w.reference.scheduleRepeatedly(maxTicketInterval, w.sendPut)
	w.reference.scheduleRepeatedly(maxScanInterval, func() { w.sendScan(w.drawScan()) })
	w.reference.scheduleRepeatedly(maxIndexDeploymentInterval, func() {
		w.sendDeployment(drawElement(w.random, 0, 0, 0, 1, 2))
	})
}

// sendDeployment lets the last two versions follow each other, and then returns to the first.
func (w *indexWorkload) sendDeployment(versionIndex int) {
	w.sendRequest(drawElement(w.random, w.machines...), w.createRollback(versionIndex), func(*wire.Response) {
		if versionIndex >= 2 && !w.workload.isStopped {
			w.sendDeployment((versionIndex + 1) % len(w.codeHashes))
		}
	})
}

func (w *indexWorkload) createRollback(versionIndex int) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Deploy{Deploy: &wire.DeployRequest{OperationId: w.generateID(0), CodeHash: w.codeHashes[versionIndex]}}}
}

func (w *indexWorkload) encodeRequest(handlerName string, request any) *wire.Command {
	encoded, err := json.Marshal(request)
	w.require(err == nil, "indexes: encode the request of %s: %v", handlerName, err)
	return w.encodeCommand(w.module.examples[ticketsModule], handlerName, string(encoded))
}

func (w *indexWorkload) createPut(desk, otherDesk int, key string, row ticket, action string) *wire.Request {
	command := w.encodeRequest("put_ticket", map[string]any{
		"desk_id": fmt.Sprint("d", desk), "other_desk_id": fmt.Sprint("d", otherDesk), "key": key, "ticket": row, "action": action,
	})
	command.Id = w.generateID(0)
	return wrapCommand(command)
}

// detectRollback forgets what a loss of history may have discarded.
func (w *indexWorkload) detectRollback() {
	if w.restoreTime != w.nemesis.rollback.restoreTime {
		w.restoreTime, w.revisions, w.session = w.nemesis.rollback.restoreTime, map[ticketAddress]int64{}, client{}
	}
}

func formatTicketOwner(number int) string { return fmt.Sprint("owner", number%ticketOwnerCount) }

// sendPut scans as soon as it has the receipt, which a participant's share of the writes may follow.
func (w *indexWorkload) sendPut() {
	w.detectRollback()
	w.lastRevision++
	desks, keyNumber, restoreTime := [2]int{w.random.IntN(deskCount), w.random.IntN(deskCount)}, w.random.IntN(ticketKeyCount), w.restoreTime
	row := ticket{
		Owner: formatTicketOwner(keyNumber), Revision: w.lastRevision, Priority: w.random.Int64N(7) - 3, IsClosed: w.drawChance(0.3),
		Tags: []string{"all", fmt.Sprint("t", w.random.IntN(3)), "all"},
	}
	key, action := fmt.Sprint("k", keyNumber), drawElement(w.random, "", "", "", "reject")
	if keyNumber == deletedTicketKey && w.drawChance(0.5) {
		action = "delete"
	}
	w.isRejected[row.Revision], w.desksByRevision[row.Revision] = action != "", desks
	w.sendRequest(drawElement(w.random, w.machines...), w.createPut(desks[0], desks[1], key, row, action), func(response *wire.Response) {
		if w.detectRollback(); response.Code != wire.Code_CODE_OK || action != "" || keyNumber == deletedTicketKey || restoreTime != w.restoreTime {
			return
		}
		w.require(response.Rejection == nil, "indexes: put_ticket was rejected with %v", response.Rejection)
		w.workload.mergeToken(&w.session, response)
		for _, desk := range desks {
			address := ticketAddress{fmt.Sprint("d", desk), key}
			w.revisions[address] = max(w.revisions[address], row.Revision)
		}
		if desks[0] != desks[1] && !w.workload.isStopped {
			w.sendScan(w.drawScan())
		}
	})
}

func (w *indexWorkload) drawScan() *ticketScan {
	w.detectRollback()
	scan := &ticketScan{
		Owner: formatTicketOwner(w.random.Int()), Limit: 100, ReadsDeskID: drawElement(w.random, "", "", "", "d0", "d1"),
		isSessionRead: w.drawChance(0.4), hasTenant: w.drawChance(0.15), restoreTime: w.restoreTime, minRevisions: maps.Clone(w.revisions),
	}
	switch w.random.IntN(16) {
	case 0:
		scan.Index = "by_tag" // The tags of the wide row follow "all".
	case 1, 2, 3:
		scan.Index = "open"
	case 4, 5, 6, 7, 8:
		scan.Index, scan.Prefix, scan.Limit = "by_tag", "all", drawElement(w.random, 3, 7, 100)
	default:
		scan.Index, scan.Prefix = "by_owner", formatTicketOwner(w.random.Int())
	}
	return scan
}

func (w *indexWorkload) createScan(scan *ticketScan) *wire.Request {
	request := wrapQuery(w.encodeRequest("list_tickets", scan), scan.isSessionRead)
	if scan.isSessionRead {
		request.SessionToken = w.session.positions.Encode()
	}
	if scan.hasTenant {
		request.Caller = wire.NewCaller("clinic", scan.Owner, []string{"read"})
	}
	return request
}

func (w *indexWorkload) sendScan(scan *ticketScan) {
	w.sendRequest(drawElement(w.random, w.machines...), w.createScan(scan), func(response *wire.Response) {
		w.logger.Debug("list_tickets", "index", scan.Index, "code", response.Code, "message", response.Message, "rejection", response.Rejection)
		w.require(response.MissingIndexScan == nil, "indexes: a client has got the request for a page")
		// A node that has kept its disk through an uneven rollback serves the discarded history until its partition halts.
		if w.detectRollback(); response.Code != wire.Code_CODE_OK || scan.restoreTime != w.restoreTime || w.mode == ModeUnevenRollback && w.restoreTime != 0 {
			return
		}
		if w.recordPage(scan, response) && !w.workload.isStopped {
			w.sendScan(scan)
		}
	})
}

// recordPage reports whether the scan continues.
func (w *indexWorkload) recordPage(scan *ticketScan, response *wire.Response) bool {
	versionIndex := slices.IndexFunc(w.codeHashes, func(codeHash []byte) bool { return slices.Equal(codeHash, response.CodeHash) })
	expectedCode := ""
	if versionIndex >= 2 {
		expectedCode = "handler_error"
	} else if scan.hasTenant && (scan.Index != "by_owner" || scan.Prefix != scan.Owner) {
		expectedCode = "forbidden"
		w.counts[counterForbiddenScan]++
	}
	w.require(response.Rejection.GetCode() == expectedCode, "indexes: scan %+v ended with %v, expected the rejection %q", *scan, response.Rejection, expectedCode)
	if expectedCode != "" {
		return false
	}
	var page ticketPage
	encoded, err := schema.DecodeToJSON(w.module.examples[ticketsModule].schema.GetHandler("list_tickets").Result, response.Result)
	w.require(err == nil && json.Unmarshal(encoded, &page) == nil, "indexes: decode a page: %v", err)
	if scan.Index == "by_tag" && scan.Prefix == "" {
		w.require(len(page.Tickets) == scan.Limit && page.Cursor != "", "indexes: a page of all tags has %d rows, expected %d", len(page.Tickets), scan.Limit)
		return false
	}
	w.verifyAtomicity(scan, &page)
	if scan.listed, scan.Cursor = append(scan.listed, page.Tickets...), page.Cursor; scan.Cursor == "" {
		w.verifyScan(scan, versionIndex)
	}
	return scan.Cursor != ""
}

// isInRange reports whether the row at address, if it exists, has an entry in the range of scan whatever its revision.
func (s *ticketScan) isInRange(address ticketAddress) bool {
	return s.Index == "by_tag" || s.Index == "by_owner" && formatTicketOwner(int(address.Key[1]-'0')) == s.Prefix
}

// verifyAtomicity requires that the index scan, the table scan and the point reads of one query have all of a command's writes or none.
func (w *indexWorkload) verifyAtomicity(scan *ticketScan, page *ticketPage) {
	rows, revisions := slices.Concat(page.Tickets, page.DeskTickets), map[ticketAddress]int64{}
	for _, row := range rows {
		revision, isFound := revisions[row.ticketAddress]
		w.require(!isFound || revision == row.Ticket.Revision, "indexes: one query has read revisions %d and %d of %v", revision, row.Ticket.Revision, row.ticketAddress)
		revisions[row.ticketAddress] = row.Ticket.Revision
	}
	for _, row := range rows {
		if row.Key == "big" || row.Key == fmt.Sprint("k", deletedTicketKey) {
			continue
		}
		for _, desk := range w.desksByRevision[row.Ticket.Revision] {
			other := ticketAddress{fmt.Sprint("d", desk), row.Key}
			revision, isFound := revisions[other]
			if isFound || other.DeskID == scan.ReadsDeskID || scan.Cursor == "" && page.Cursor == "" && scan.isInRange(other) {
				w.require(revision >= row.Ticket.Revision,
					"indexes: one query has read revision %d of %v, and revision %d of %v, which the same command wrote", row.Ticket.Revision, row.ticketAddress, revision, other)
			}
		}
	}
}

// verifyScan takes all pages. Only a scan of the tag "all", in which no row moves, has several.
func (w *indexWorkload) verifyScan(scan *ticketScan, versionIndex int) {
	getOrder := func(listed listedTicket) int64 {
		switch {
		case scan.Index == "by_tag":
			return 0
		case scan.Index == "by_owner" && versionIndex == 1:
			return listed.Ticket.Revision
		}
		return listed.Ticket.Priority
	}
	revisions := map[ticketAddress]int64{}
	for number, listed := range scan.listed {
		row := listed.Ticket
		w.require(revisions[listed.ticketAddress] == 0 && (listed.Key == "big" || !w.isRejected[row.Revision]) &&
			(scan.Index != "open" || !row.IsClosed) && (scan.Index != "by_owner" || row.Owner == scan.Prefix),
			"indexes: index %s lists revision %d of %v twice, or although it is rejected or outside the range", scan.Index, row.Revision, listed.ticketAddress)
		w.require(row.Revision >= scan.minRevisions[listed.ticketAddress],
			"indexes: index %s lists revision %d of %v after the receipt of %d", scan.Index, row.Revision, listed.ticketAddress, scan.minRevisions[listed.ticketAddress])
		if revisions[listed.ticketAddress] = row.Revision; number > 0 {
			previous := scan.listed[number-1]
			w.require(cmp.Or(cmp.Compare(getOrder(previous), getOrder(listed)), cmp.Compare(previous.DeskID, listed.DeskID), cmp.Compare(previous.Key, listed.Key)) < 0,
				"indexes: index %s lists %v before %v", scan.Index, previous.ticketAddress, listed.ticketAddress)
		}
	}
	for number := range deskCount * ticketKeyCount {
		address := ticketAddress{fmt.Sprint("d", number/ticketKeyCount), fmt.Sprint("k", number%ticketKeyCount)}
		w.require(!scan.isInRange(address) || scan.minRevisions[address] == 0 || revisions[address] != 0, "indexes: index %s omits %v after its receipt", scan.Index, address)
	}
	w.counts[counterCompleteScan]++
}

// verifyIndexes requires that no partition has halted. Every build must finish.
func (w *indexWorkload) verifyIndexes() {
	if len(w.codeHashes) == 0 {
		return
	}
	w.waitForSuccess(w.createRollback(0))
	w.detectRollback()
	for _, scan := range []*ticketScan{{Index: "open"}, {Index: "by_tag", Prefix: "all"}, {Index: "by_owner", Prefix: formatTicketOwner(0)}} {
		scan.Owner, scan.minRevisions = "operator", w.revisions
		w.recordPage(scan, w.waitForSuccess(w.createScan(scan)))
	}
}
