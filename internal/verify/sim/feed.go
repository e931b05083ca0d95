package sim

// In some seeds each partition has a consumer, which copies tables from an export and the change feed.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/schema"
)

const (
	// From firstFeedSeed on, feedSeedsPerPeriod seeds in feedSeedPeriod enable the feed, unless they stay at protocol 1.
	// The period is coprime with those of the other choices, so the feed meets every combination of them.
	firstFeedSeed      = 9000
	feedSeedsPerPeriod = 4
	feedSeedPeriod     = 11

	// exportShare of a consumer's pages are followed by an export, which must equal its copy at that position.
	exportShare = 0.02
	// pauseShare of them are followed by a pause of up to maxConsumerPause, so that it falls back to the archive.
	pauseShare       = 0.02
	maxConsumerPause = 8 * time.Second

	counterCursorLost     = "outcome.feed_cursor_lost"
	counterCursorSurvived = "outcome.feed_cursor_survived_cold_start"
	counterExportLost     = "outcome.export_lost"
	counterExportCompared = "outcome.export_equals_feed"
)

var feedCounterNames = []string{counterCursorLost, counterCursorSurvived, counterExportLost, counterExportCompared}

func isFeedSeed(seed uint64) bool {
	return seed >= firstFeedSeed && seed%feedSeedPeriod < feedSeedsPerPeriod
}

// tableCopy holds rows by "entity NUL table NUL key", as they are at position.
type tableCopy struct {
	rows     map[string]string
	position feed.Position
	// startTime is when the first request of its export was sent.
	startTime time.Duration
}

func (t *tableCopy) applyChange(change feed.Change) {
	if key := fmt.Sprintf("%s\x00%s\x00%s", change.Entity, change.Table, change.Key); change.IsDeleted {
		delete(t.rows, key)
	} else {
		t.rows[key] = string(change.Row)
	}
}

// lostCursor was refused. record precedes it, and is empty for the cursor of an export.
type lostCursor struct {
	position feed.Position
	record   string
}

// feedConsumer has one request in flight at a time.
type feedConsumer struct {
	*simulation
	partition group.ID
	tables    []*wire.ExportedTable
	// current is nil while the consumer needs an export. laterExport is nil, or ahead of current.
	current, laterExport *tableCopy
	// records holds the text of each record that current includes, by leaf index.
	records     map[uint64]string
	lostCursors []lostCursor
	// disableEndTime is 0, or when an operator's last disabling of the feed returned. It is maximal during one.
	disableEndTime time.Duration
	// enableStartTime is when the consumer's last successful request to enable the feed again was sent.
	enableStartTime time.Duration
	// caughtUpTime is when the last request was sent that found the end of the feed.
	caughtUpTime time.Duration
}

// startFeedConsumers enables the feed under load.
func (s *simulation) startFeedConsumers() {
	var tables []*wire.ExportedTable
	catalog := s.machines[0].node.GetCatalog()
	for _, module := range catalog.GetWireCatalog().Modules {
		if active := catalog.GetVersion(module.ActiveCodeHash); active != nil {
			for _, entityType := range active.Manifest.EntityTypes {
				for _, table := range entityType.Tables {
					if table.Name != appealsTable { // No export can name it while a version without it is active.
						tables = append(tables, &wire.ExportedTable{EntityType: entityType.Name, Name: table.Name})
					}
				}
			}
		}
	}
	for partition := range group.ID(s.cluster.Placement.GetPartitionCount()) {
		c := &feedConsumer{simulation: s, partition: partition, tables: tables}
		s.waitForSuccess(c.createEnableRequest())
		s.feedConsumers = append(s.feedConsumers, c)
		c.scheduleStep()
	}
}

func (c *feedConsumer) createEnableRequest() *wire.Request {
	operation := &wire.EffectOperation{OperationId: c.generateID(0), Action: wire.EffectAction_EFFECT_ACTION_ENABLE_FEED}
	return wrapOperation(c.partition, operation)
}

func (c *feedConsumer) wrapRequest(message *wire.FeedRequest) *wire.Request {
	return &wire.Request{Group: uint32(c.partition), Operation: &wire.Request_Feed{Feed: message}}
}

func (c *feedConsumer) createRead(after feed.Position, waitMillis, maxRecordCount uint32) *wire.Request {
	read := &wire.ReadFeedRequest{After: feed.EncodePosition(after), WaitMillis: waitMillis, MaxRecordCount: maxRecordCount}
	return c.wrapRequest(&wire.FeedRequest{Operation: &wire.FeedRequest_Read{Read: read}})
}

// sendUntilAnswered repeats request while it is refused for now, and sometimes as if its response was lost.
func (c *feedConsumer) sendUntilAnswered(request *wire.Request, done func(*wire.Response)) {
	c.sendRequest(drawElement(c.random, c.machines...), request, func(response *wire.Response) {
		code := response.Code
		c.logger.Debug("feed", "partition", c.partition, "request", fmt.Sprintf("%T", request.GetFeed().Operation),
			"code", code, "message", response.Message)
		switch {
		case code == wire.Code_CODE_UNAVAILABLE || code == wire.Code_CODE_OVERLOADED ||
			code == wire.Code_CODE_OUTCOME_UNKNOWN || c.drawChance(0.05):
			c.Schedule(c.drawDuration(maxThinkTime), func() { c.sendUntilAnswered(request, done) })
		case code == wire.Code_CODE_OK || code == wire.Code_CODE_CURSOR_LOST:
			done(response)
		default:
			c.require(code == wire.Code_CODE_NOT_FOUND, "feed: a request got the code %s: %s", code, response.Message)
			c.enableAgain(response.Message)
		}
	})
}

// runDisabling calls disable, and makes verifyCopy require that the current cursor is refused.
func (c *feedConsumer) runDisabling(disable func()) {
	if c.disableEndTime = math.MaxInt64; c.current != nil {
		c.lostCursors = append(c.lostCursors, lostCursor{position: c.current.position})
	}
	disable()
	c.disableEndTime = c.GetElapsed()
}

// enableAgain follows an operator who disabled the feed, or a rollback to before it was enabled.
func (c *feedConsumer) enableAgain(reason string) {
	c.discardCopy(c.enableStartTime, reason)
	sendTime := c.GetElapsed()
	c.sendRequest(drawElement(c.random, c.machines...), c.createEnableRequest(), func(response *wire.Response) {
		if response.Code == wire.Code_CODE_OK {
			c.enableStartTime = sendTime
		}
		c.scheduleStep()
	})
}

// discardCopy requires a rollback, or a disabling that may have followed the request of startTime, whose effect is lost.
func (c *feedConsumer) discardCopy(startTime time.Duration, reason string) {
	c.require(c.nemesis.rollback.restoreTime != 0 || c.disableEndTime != 0 && startTime <= c.disableEndTime,
		"feed: partition %d, without a rollback or a later disabling: %s", c.partition, reason)
	c.current, c.laterExport = nil, nil
}

func (c *feedConsumer) scheduleStep() {
	maxDelay := maxThinkTime
	if !c.workload.isStopped && c.drawChance(pauseShare) {
		maxDelay = maxConsumerPause
	}
	c.Schedule(c.drawDuration(maxDelay), func() {
		if c.current != nil && (c.laterExport != nil || !c.drawChance(exportShare)) {
			c.readChanges()
			return
		}
		begin := &wire.FeedRequest_BeginExport{BeginExport: &wire.BeginExportRequest{Tables: c.tables}}
		c.continueExport(&wire.FeedRequest{Operation: begin}, &tableCopy{rows: map[string]string{}, startTime: c.GetElapsed()})
	})
}

func (c *feedConsumer) continueExport(message *wire.FeedRequest, exported *tableCopy) {
	c.sendUntilAnswered(c.wrapRequest(message), func(response *wire.Response) {
		page := response.GetFeed()
		for row, err := range feed.DecodeRows(page.GetRows()) {
			rowCount := len(exported.rows)
			exported.applyChange(row)
			c.require(err == nil && len(exported.rows) > rowCount, "feed: an export repeats a row, or has the error %v", err)
		}
		exported.position = feed.DecodePosition(page.GetPosition())
		c.release.requireCommitted("an export", c.partition, exported.position.LogIndex)
		switch {
		case response.Code == wire.Code_CODE_CURSOR_LOST:
			c.counts[counterExportLost]++
		case page.NextPage != nil:
			c.continueExport(&wire.FeedRequest{Operation: &wire.FeedRequest_ReadExport{ReadExport: page.NextPage}}, exported)
			return
		case !page.IsEnabled:
			c.enableAgain("an export has no cursor")
			return
		case c.current == nil:
			c.current, c.records = exported, map[uint64]string{}
		default:
			c.laterExport = exported
			c.compareWithExport()
		}
		c.scheduleStep()
	})
}

// compareWithExport follows each change of the consumer's position.
func (c *feedConsumer) compareWithExport() {
	exported, position := c.laterExport, c.current.position
	if exported == nil || exported.position.LeafIndex > position.LeafIndex {
		return
	}
	// Across a rollback, the two may be in different histories.
	if c.laterExport = nil; exported.position.Epoch == position.Epoch {
		c.counts[counterExportCompared]++
		c.require(exported.position.LeafIndex == position.LeafIndex && maps.Equal(exported.rows, c.current.rows),
			"feed: partition %d exported %d rows at %+v, which differ from the feed's %d at %+v",
			c.partition, len(exported.rows), exported.position, len(c.current.rows), position)
	}
}

func (c *feedConsumer) readChanges() {
	sendTime, waitMillis := c.GetElapsed(), drawElement[uint32](c.random, 0, 100, feed.MaxWaitMillis)
	request := c.createRead(c.current.position, waitMillis, drawElement[uint32](c.random, 3, feed.DefaultRecordCount))
	c.sendUntilAnswered(request, func(response *wire.Response) {
		defer c.scheduleStep()
		page, remainingCount := response.GetFeed(), request.GetFeed().GetRead().MaxRecordCount
		if response.Code == wire.Code_CODE_CURSOR_LOST {
			c.counts[counterCursorLost]++
			c.lostCursors = append(c.lostCursors, lostCursor{c.current.position, c.records[c.current.position.LeafIndex-1]})
			c.discardCopy(c.current.startTime, response.Message)
			return
		}
		c.require(page.IsCaughtUp == (len(page.Blocks) == 0), "feed: a page has %d blocks, and is_caught_up is %t",
			len(page.Blocks), page.IsCaughtUp)
		if page.IsCaughtUp {
			c.verifyCaughtUp(sendTime)
		}
		for record, err := range feed.DecodeBlocks(page.Blocks, c.current.position.LeafIndex) {
			c.require(err == nil, "feed: partition %d: %v", c.partition, err)
			c.applyRecord(record)
			if remainingCount--; remainingCount == 0 {
				break
			}
		}
	})
}

func (c *feedConsumer) isCopied(entity, table string) bool {
	return slices.ContainsFunc(c.tables, func(copied *wire.ExportedTable) bool {
		return strings.HasPrefix(entity, copied.EntityType+":") && copied.Name == table
	})
}

func (c *feedConsumer) applyRecord(record *feed.Record) {
	c.release.requireCommitted("a record of the feed", c.partition, record.LogIndex)
	for _, change := range record.Changes {
		if c.isCopied(string(change.Entity), string(change.Table)) {
			c.current.applyChange(change)
		}
	}
	if record.Kind == audit.KindEpoch {
		c.counts[counterCursorSurvived]++
	}
	c.current.position, c.records[record.LeafIndex] = record.GetPosition(), fmt.Sprint(*record)
	c.compareWithExport()
}

func (c *feedConsumer) verifyCaughtUp(sendTime time.Duration) {
	c.caughtUpTime = sendTime
	for _, claim := range c.workload.claims {
		receipt := claim.receipt
		if receipt != nil && group.ID(receipt.Partition) == c.partition && claim.lastReceiptTime < sendTime &&
			!c.workload.mayBeLost(claim) && receipt.LeafIndex >= c.current.position.LeafIndex {
			c.require(false, "feed: it ended at %+v, before the receipt at %s", c.current.position, receiptPosition{receipt})
		}
	}
}

// verifyCopy requires that no partition has halted, and that no further leaf follows.
func (c *feedConsumer) verifyCopy() {
	startTime := c.GetElapsed()
	c.waitUntil("the end of the feed", func() bool { return c.caughtUpTime > startTime })
	status := c.getPartitionStatus(int(c.partition))
	c.require(c.current.position.LeafIndex == status.TreeSize, "feed: partition %d ends at %+v, expected leaf %d",
		c.partition, c.current.position, status.TreeSize)
	c.waitUntil("a leader", func() bool { return c.findLeader(c.partition) != nil })
	rowCount := 0
	for key, stored := range readAllRows(c.findLeader(c.partition).getOverlay(c.partition).GetState()) {
		if parts := strings.SplitN(key[1:], "\x00", 3); key[0] == 'r' && c.isCopied(parts[0], parts[1]) {
			row, isFound := c.current.rows[key[1:]]
			// A stored row follows its format byte, and from protocol 2 a marker and a checksum before that.
			prefix, hasSuffix := strings.CutSuffix(stored, "\x01"+row)
			if rowCount++; !isFound || !hasSuffix || len(prefix) != 0 && len(prefix) != 5 {
				c.require(false, "feed: the copy of partition %d lacks a stored row, or has another value", c.partition)
			}
		}
	}
	c.require(rowCount == len(c.current.rows), "feed: the copy of partition %d has %d rows, expected %d",
		c.partition, len(c.current.rows), rowCount)
	c.verifyRecords(status.TreeSize)
	// By now the new history has usually grown beyond them.
	for _, lost := range c.lostCursors {
		c.waitUntil("the refusal of a lost cursor", func() bool {
			code := c.waitForResponse(drawElement(c.random, c.machines...), c.createRead(lost.position, 0, 1)).Code
			c.require(code != wire.Code_CODE_OK, "feed: partition %d continues from the lost %+v", c.partition, lost.position)
			return code == wire.Code_CODE_CURSOR_LOST
		})
	}
}

// verifyRecords reads the feed again from its start, and compares it with the audit tree and with the first reading.
func (c *feedConsumer) verifyRecords(treeSize uint64) {
	locate := &wire.FeedRequest{Operation: &wire.FeedRequest_Locate{Locate: &wire.LocateFeedRequest{}}}
	position := feed.DecodePosition(c.waitForSuccess(c.wrapRequest(locate)).GetFeed().Position)
	converter, unreadRecords := c.createConverter(), maps.Clone(c.records)
	for position.LeafIndex < treeSize {
		page := c.waitForSuccess(c.createRead(position, 0, feed.MaxRecordCount)).GetFeed()
		c.require(len(page.Blocks) > 0, "feed: partition %d has no record at %+v", c.partition, position)
		for record, err := range feed.DecodeBlocks(page.Blocks, position.LeafIndex) {
			if err == nil {
				_, _, err = converter.AppendRecord([]byte{'['}, record)
			}
			if err == nil {
				// The last page may hold records that were committed after treeSize was read.
				proof := c.verifier.fetchProof(uint32(c.partition), record.LeafIndex, max(treeSize, record.LeafIndex+1))
				err = compareWithLeaf(record, proof.GetLeaf())
			}
			c.require(err == nil, "feed: partition %d after %+v: %v", c.partition, position, err)
			earlier, wasRead := unreadRecords[record.LeafIndex]
			c.require(!wasRead || earlier == fmt.Sprint(*record), "feed: leaf %d of partition %d has had two records",
				record.LeafIndex, c.partition)
			delete(unreadRecords, record.LeafIndex)
			position = record.GetPosition()
			c.require(!slices.Contains(c.lostCursors, lostCursor{position, fmt.Sprint(*record)}),
				"feed: partition %d has refused %+v, which is in its history", c.partition, position)
		}
	}
	c.require(len(unreadRecords) == 0, "feed: %d records of partition %d precede its start", len(unreadRecords), c.partition)
}

func (c *feedConsumer) createConverter() *feed.Converter {
	versions := map[string]*schema.Module{}
	return &feed.Converter{GetVersion: func(codeHash []byte) (_ *schema.Module, err error) {
		if versions[string(codeHash)] == nil {
			request := c.wrapRequest(&wire.FeedRequest{Operation: &wire.FeedRequest_ReadManifest{ReadManifest: codeHash}})
			versions[string(codeHash)], err = schema.CompileShared(c.waitForSuccess(request).GetFeed().Manifest)
		}
		return versions[string(codeHash)], err
	}}
}

func compareWithLeaf(record *feed.Record, encodedLeaf []byte) error {
	leaf, err := audit.ParseLeaf(encodedLeaf)
	if err != nil {
		return err
	}
	var rejection *wire.Rejection
	if record.IsRejected {
		rejection = &wire.Rejection{Code: string(record.RejectionCode), Message: string(record.RejectionMessage)}
	}
	if record.Kind != leaf.Kind || record.Epoch != leaf.Epoch || record.LogIndex != leaf.LogIndex ||
		record.UnixNanos != leaf.UnixNanos || !bytes.HasPrefix(leaf.CommandID[:], record.CommandID) ||
		record.DeciderLeafIndex != leaf.Decision.LeafIndex || record.ReferenceVersion != leaf.ReferenceVersion ||
		max(len(record.CodeHashes)-1, 0) != len(leaf.CalleeCodeHashes) ||
		leaf.Kind == audit.KindCommand && new(audit.Digester).DigestResult(leaf, record.Result, rejection) != leaf.ResultDigest {
		return fmt.Errorf("the record %+v differs from its leaf %+v", record, leaf)
	}
	return nil
}

// FetchChanges implements checkpoint.ArchiveClient.
func (a *archive) FetchChanges(ctx context.Context, id group.ID, epochs []*corepb.Epoch, leafIndex, endLeafIndex uint64) ([][]byte, error) {
	blocks, err := a.nodeView.FetchChanges(ctx, id, epochs, leafIndex, endLeafIndex)
	a.simulation.require(err == nil || a.mount.isDropped(),
		"feed: partition %d has deleted changes that the archive lacks: %v", id, err)
	return blocks, errors.Join(err, a.getOutageError())
}
