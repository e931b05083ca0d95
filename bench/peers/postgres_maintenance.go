package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
)

// collectionInterval separates two deletions of expired command IDs. Short ones keep each transaction small.
const collectionInterval = 250 * time.Millisecond

// getFirstCommandID returns the least UUIDv7 of an instant.
func getFirstCommandID(instant time.Time) (id [16]byte) {
	binary.BigEndian.PutUint64(id[:], uint64(instant.UnixMilli())<<16)
	return id
}

// startDedupCollection deletes the command IDs older than retention, unless that is 0. Each
// deletion begins where the last ended, so that it reads no index entries that wait for vacuum.
func startDedupCollection(ctx context.Context, pool *pgxpool.Pool, retention time.Duration) (stop func() error) {
	stopped, result := make(chan struct{}), make(chan error, 1)
	go func() {
		defer close(result)
		for start, ticks := [16]byte{}, time.Tick(collectionInterval); retention > 0; {
			select {
			case <-stopped:
				return
			case <-ticks:
			}
			end := getFirstCommandID(time.Now().Add(-retention))
			_, err := pool.Exec(ctx, "DELETE FROM commands WHERE command_id >= $1 AND command_id < $2", start, end)
			if err != nil {
				result <- fmt.Errorf("delete expired command IDs: %w", err)
				return
			}
			start = end
		}
	}()
	return sync.OnceValue(func() error {
		close(stopped)
		return <-result
	})
}

// describeMaintenance ends the dedup collection, and returns the version and the background work of the run.
func (p *postgres) describeMaintenance(ctx context.Context) (description string, err error) {
	if err := p.stopCollection(); err != nil {
		return "", err
	}
	err = p.pool.QueryRow(ctx, `SELECT format(
		'PostgreSQL %s: %s checkpoints, %s vacuum runs, %s command IDs deleted, %s of data',
		current_setting('server_version'), (SELECT num_done FROM pg_stat_checkpointer), sum(autovacuum_count),
		sum(n_tup_del) FILTER (WHERE relname = 'commands'), pg_size_pretty(pg_database_size(current_database()))
	) FROM pg_stat_user_tables`).Scan(&description)
	return description, err
}
