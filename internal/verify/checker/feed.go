package checker

// With Options.ChecksFeed, each partition has a consumer that copies the tables of the claims module
// from an export and the change feed, throughout the faults.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// CheckFeed is the name of the check of the change feed and of exports.
const CheckFeed = "feed"

var copiedTables = []string{"member/member", "member/claims", "provider/provider", "provider/claims"}

// rowHashes maps the hash of each row's key to that of its JSON, since a run may have millions of rows.
type rowHashes map[uint64]uint64

func (h rowHashes) applyChange(change client.RowChange) {
	key := xxhash.Sum64(fmt.Appendf(nil, "%q", []string{change.EntityType, change.EntityID, change.Table, change.Key}))
	if key ^= xxhash.Sum64(change.BinaryKey); change.IsDeleted {
		delete(h, key)
	} else {
		h[key] = xxhash.Sum64(change.Row)
	}
}

// recordSummary is what a consumer keeps of a record.
type recordSummary struct {
	commandID                       client.CommandID
	isCommand, isDecision, isExpiry bool
	epoch, logIndex                 uint64
	answerHash                      uint64
	decision                        *client.LeafLocation
}

func hashAnswer(result []byte, rejectionCode string) uint64 {
	return xxhash.Sum64(result) ^ xxhash.Sum64String("rejection "+rejectionCode)
}

// feedConsumer is used by one goroutine at a time.
type feedConsumer struct {
	client    *client.Client
	partition int
	cursor    string
	// records begins at the leaf firstLeafIndex.
	firstLeafIndex uint64
	records        []recordSummary
	rows           rowHashes
	providers      map[string]json.RawMessage
	// err is the first violation. The consumer stops there.
	err error
}

func (c *feedConsumer) getNextLeafIndex() uint64 { return c.firstLeafIndex + uint64(len(c.records)) }

func (c *feedConsumer) applyChanges(changes []client.RowChange) {
	for _, change := range changes {
		for _, table := range copiedTables {
			if table == change.EntityType+"/"+change.Table {
				c.rows.applyChange(change)
			}
		}
		if change.EntityType == "provider" && change.Table == "provider" {
			c.providers[change.EntityID] = change.Row
		}
	}
}

func newFeedConsumer(ctx context.Context, clusterClient *client.Client, partition int) (*feedConsumer, error) {
	c := &feedConsumer{client: clusterClient, partition: partition, rows: rowHashes{}}
	c.providers = map[string]json.RawMessage{}
	for page, err := range clusterClient.ExportRows(ctx, partition, copiedTables...) {
		if err != nil {
			return nil, fmt.Errorf("export partition %d: %w", partition, err)
		}
		c.applyChanges(page.Rows)
		c.cursor, c.firstLeafIndex = page.Cursor, page.TreeSize
	}
	return c, nil
}

// readChanges returns when ctx ends, at a violation or, if stopsAtEnd is set, at the end of the feed.
func (c *feedConsumer) readChanges(ctx context.Context, stopsAtEnd bool) {
	for page, err := range c.client.FollowChanges(ctx, client.ChangeRequest{Partition: c.partition, Cursor: c.cursor}) {
		if client.GetCode(err).IsRetryable() {
			continue
		} else if c.err = errors.Join(c.err, err); c.err == nil {
			c.err = c.applyPage(page)
		}
		if c.err != nil || stopsAtEnd && page.IsCaughtUp {
			return
		}
	}
}

func (c *feedConsumer) applyPage(page *client.ChangePage) error {
	for _, record := range page.Records {
		if expected := c.getNextLeafIndex(); record.LeafIndex != expected {
			return fmt.Errorf("a record has leaf index %d, expected %d", record.LeafIndex, expected)
		}
		rejectionCode := ""
		if record.Rejection != nil {
			rejectionCode = record.Rejection.Code
		}
		c.records = append(c.records, recordSummary{
			commandID: record.CommandID, isCommand: record.Kind == "command", isDecision: record.Kind == "decision", isExpiry: record.Kind == "expiry",
			epoch: record.Epoch, logIndex: record.LogIndex, answerHash: hashAnswer(record.Result, rejectionCode),
			decision: record.Decision,
		})
		c.applyChanges(record.Changes)
	}
	c.cursor = page.Cursor
	return nil
}

// getRecord returns the zero value for a leaf that the consumer has not read.
func (c *feedConsumer) getRecord(leafIndex uint64) (record recordSummary) {
	if c.firstLeafIndex <= leafIndex && leafIndex < c.getNextLeafIndex() {
		record = c.records[leafIndex-c.firstLeafIndex]
	}
	return record
}

// compareWithExport reads the feed to its end. It fails if the partition still changes.
func (c *feedConsumer) compareWithExport(ctx context.Context) error {
	exported, err := newFeedConsumer(ctx, c.client, c.partition)
	if err != nil {
		return err
	}
	switch c.readChanges(ctx, true); {
	case c.err == nil && exported.firstLeafIndex != c.getNextLeafIndex():
		return fmt.Errorf("partition %d has an export at leaf %d, and a feed that ends at %d",
			c.partition, exported.firstLeafIndex, c.getNextLeafIndex())
	case c.err == nil && !maps.Equal(exported.rows, c.rows):
		c.err = fmt.Errorf("the feed gives %d rows at leaf %d, which differ from the %d of an export",
			len(c.rows), exported.firstLeafIndex, len(exported.rows))
	}
	return nil
}

func (c *feedConsumer) compareLedgers(ctx context.Context) error {
	for providerID, encodedRow := range c.providers {
		result, err := c.client.Query(ctx, client.Query{
			Module: workload.ModuleName, Name: handlerReadLedger, Request: map[string]string{"provider_id": providerID},
		})
		if err != nil {
			return err
		}
		encodedLedger, err := result.GetJSON()
		var ledger, row map[string]json.RawMessage
		if err := errors.Join(err, json.Unmarshal(encodedLedger, &ledger), json.Unmarshal(encodedRow, &row)); err != nil {
			return err
		}
		for name, expected := range ledger {
			if c.err == nil && string(row[name]) != string(expected) {
				c.err = fmt.Errorf("the feed gives provider %s the %s %s, expected %s", providerID, name, row[name], expected)
			}
		}
	}
	return nil
}

func enableFeed(ctx context.Context, clusterClient *client.Client, partitionCount int) error {
	for partition := range partitionCount {
		if err := clusterClient.SetFeedEnabled(ctx, partition, true); err != nil {
			return fmt.Errorf("enable the change feed of partition %d: %w", partition, err)
		}
	}
	return nil
}

// setUpFeed leaves an existing cluster as it is.
func (r *runner) setUpFeed(ctx context.Context) error {
	if !r.ChecksFeed || r.isAttached {
		return nil
	}
	r.recorder.history.Header.HasFeed = true
	err := enableFeed(ctx, r.cluster.Client, r.cluster.PartitionCount)
	r.feedConsumers = make([]*feedConsumer, r.cluster.PartitionCount)
	for partition := 0; err == nil && partition < r.cluster.PartitionCount; partition++ {
		r.feedConsumers[partition], err = newFeedConsumer(ctx, r.cluster.Client, partition)
	}
	return err
}

func (r *runner) followFeed(loadContext context.Context) {
	var readers sync.WaitGroup
	for _, consumer := range r.feedConsumers {
		readers.Go(func() { consumer.readChanges(loadContext, false) })
	}
	readers.Wait()
}

func (r *runner) verifyFeed(ctx context.Context) error {
	var readers errgroup.Group
	for _, consumer := range r.feedConsumers {
		readers.Go(func() error {
			return retryUntilRecovered(ctx, func() error {
				if err := consumer.compareWithExport(ctx); err != nil {
					return err
				}
				return consumer.compareLedgers(ctx)
			})
		})
	}
	if err := readers.Wait(); err != nil || r.feedConsumers == nil {
		return err
	}
	for _, consumer := range r.feedConsumers {
		r.recorder.history.Header.FeedRecordCount += len(consumer.records)
		if err := errors.Join(consumer.err, r.compareDecisions(consumer)); err != nil {
			r.addFinding(CheckFeed, fmt.Sprintf("partition %d: %v", consumer.partition, err))
		}
	}
	if err := r.compareReceiptsWithFeed(); err != nil {
		r.addFinding(CheckFeed, err.Error())
	}
	return nil
}

func (r *runner) compareDecisions(consumer *feedConsumer) error {
	for _, record := range consumer.records {
		if location := record.decision; location != nil {
			decision := r.feedConsumers[location.Partition].getRecord(location.LeafIndex)
			hasExpectedKind := decision.isDecision || decision.isCommand
			if record.isExpiry {
				hasExpectedKind = decision.isExpiry // The deletion of dependents names that of their owners.
			}
			if !hasExpectedKind || decision.decision != nil || decision.commandID != record.commandID {
				return fmt.Errorf("command %s has no decision at %+v", record.commandID, *location)
			}
		}
	}
	return nil
}

func (r *runner) compareReceiptsWithFeed() error {
	for _, attempt := range r.recorder.copyHistory().Attempts {
		receipt := attempt.Receipt
		if receipt.TreeSize == 0 || receipt.LeafIndex < r.feedConsumers[receipt.Partition].firstLeafIndex {
			continue
		}
		actual := r.feedConsumers[receipt.Partition].getRecord(receipt.LeafIndex)
		expected := recordSummary{
			commandID: attempt.CommandID, isCommand: true, epoch: receipt.Epoch, logIndex: receipt.LogIndex,
			answerHash: hashAnswer(attempt.Result, attempt.Rejection), decision: actual.decision,
		}
		if actual != expected {
			return fmt.Errorf("leaf %d of partition %d has the record %+v, expected %+v from its receipt",
				receipt.LeafIndex, receipt.Partition, actual, expected)
		}
	}
	return nil
}

// checkFeed only counts: the live run makes the comparisons.
func (x *index) checkFeed(result *CheckResult) { result.SubjectCount = x.Header.FeedRecordCount }
