package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
	"github.com/nivara-health/quorate/internal/process/readlog"
)

const (
	// maxShownEntityCount bounds the entities in a row of the table.
	maxShownEntityCount = 3
	// alignedRowCount rows share the widths of their columns, so that a long list needs little memory.
	alignedRowCount = 1000
	flushTimeout    = 3 * time.Second
)

type auditReadsCommand struct {
	Entity *string   `placeholder:"ID" help:"Only the reads of this entity: TYPE:ID, or an ID of any type."`
	Caller *string   `placeholder:"NAME" help:"Only the reads of this token name, token ID, OIDC subject or tenant."`
	Since  time.Time `placeholder:"TIME" help:"Only the reads from this time on (RFC 3339)."`
	Until  time.Time `placeholder:"TIME" help:"Only the reads before this time (RFC 3339)."`
	JSON   bool      `help:"Print JSON Lines, with every entity."`
	archiveSourceFlags
}

func (c *auditReadsCommand) getFilter() (readlog.Filter, error) {
	filter := readlog.Filter{Since: c.Since, Until: c.Until}
	if c.Entity != nil {
		if filter.Entity = *c.Entity; filter.Entity == "" {
			return filter, newUsageError("--entity is empty, expected TYPE:ID or an ID; omit it for all entities")
		}
	}
	if c.Caller != nil {
		if filter.Caller = *c.Caller; filter.Caller == "" {
			return filter, newUsageError("--caller is empty, expected a name; omit it for all callers")
		}
	}
	if !c.Until.IsZero() && !c.Since.Before(c.Until) {
		return filter, newUsageError("--until is %s, expected a time after --since", c.Until.Format(time.RFC3339))
	}
	return filter, nil
}

func (c *auditReadsCommand) Run(ctx context.Context) error {
	filter, err := c.getFilter()
	if err != nil {
		return err
	}
	return c.useStore(ctx, func(store *quorumstore.Store) error {
		if err := ledger.NewArchive(store).CheckExists(ctx); err != nil {
			return fmt.Errorf("the location is not a readable archive: %w", err)
		}
		if c.flushNodes(ctx); c.JSON {
			output := bufio.NewWriter(os.Stdout)
			encoder := json.NewEncoder(output)
			return errors.Join(readlog.Search(ctx, store, filter, func(entry *readlog.Entry) error { return encoder.Encode(entry) }), output.Flush())
		}
		reads, rowCount := newTable("TIME", "NODE", "CALLER", "TENANT", "READ", "ROWS", "ENTITIES", "DETAIL"), 0
		return errors.Join(readlog.Search(ctx, store, filter, func(entry *readlog.Entry) error {
			addReadRow(reads, entry, &filter)
			if rowCount++; rowCount%alignedRowCount == 0 {
				return reads.Flush()
			}
			return nil
		}), reads.Flush())
	})
}

// flushNodes has the nodes of a running cluster archive their last reads, and warns of each that has not.
func (c *auditReadsCommand) flushNodes(ctx context.Context) {
	if c.Cluster == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, clusterStatusTimeout+flushTimeout)
	defer cancel()
	err := (&clientFlags{Cluster: c.Cluster, Timeout: flushTimeout}).useClient(func(clusterClient *client.Client) error {
		status, err := clusterClient.GetStatus(ctx)
		if err != nil {
			return err
		}
		var requests sync.WaitGroup
		for _, node := range status.Nodes {
			requests.Go(func() {
				if err := clusterClient.FlushReadLog(ctx, node.URL); err != nil {
					fmt.Fprintf(os.Stderr, "Warning: the last reads of node %s may be missing: %v\n", node.ID, err)
				}
			})
		}
		requests.Wait()
		return nil
	})
	if err != nil {
		fmt.Fprintln(os.Stderr, "Warning: the last reads may be missing, since the cluster does not answer:", err)
	}
}

func addReadRow(reads table, entry *readlog.Entry, filter *readlog.Filter) {
	shown := slices.DeleteFunc(slices.Clone(entry.Entities), func(entity string) bool { return !filter.MatchesEntity(entity) })
	shown = shown[:min(len(shown), maxShownEntityCount)]
	entities := strings.Join(shown, " ")
	if omittedCount := len(entry.Entities) - len(shown); omittedCount > 0 {
		entities += fmt.Sprintf(" and %d more", omittedCount)
	}
	read := strings.TrimSpace(entry.Kind + " " + strings.TrimSuffix(entry.Module+"/"+entry.Handler, "/"))
	reads.addRow(entry.Time.Format("2006-01-02T15:04:05.000Z"), entry.Node, cmp.Or(entry.Caller.Subject, "-"), cmp.Or(entry.Caller.Tenant, "-"), read,
		entry.RowCount, cmp.Or(entities, "-"), entry.Detail)
}
