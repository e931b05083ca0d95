package matching

// An operator who resolves an intent as applied may have paid by other means, which no listing shows. Each such
// resolution is therefore compared like a listed payment. Its record precedes its proposal and may never have
// committed, so no module books it until an operator confirms it in a statement.

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

const (
	archiveReadTimeout = 5 * time.Minute

	appliedResolutionDetail = operatorDetailPrefix + "an operator has resolved it as applied; " +
		"if it was paid, add it to a statement for 'quorate effects match', and otherwise acknowledge it"
)

// readArchive sets p.resolutions, p.lostDiscardTargets and p.recordedGateways.
func (p *pass) readArchive(done func(error)) {
	runSteps(done, p.readResolutions, p.findLostDiscards, p.readGateways)
}

func (p *pass) readResolutions(done func(error)) {
	readArchiveRecords(p, "operators' resolutions", &p.resolutions, done, func(ctx context.Context, sinceUnixNanos int64) ([]ledger.Resolution, error) {
		return p.Archive.Client.ListResolutions(ctx, p.ClusterConfig, sinceUnixNanos)
	})
}

// readArchiveRecords calls read outside the loop with the start of the holds' period, and sets *target on the loop.
func readArchiveRecords[T any](p *pass, description string, target *T, done func(error), read func(context.Context, int64) (T, error)) {
	if p.Archive == nil {
		done(nil)
		return
	}
	sinceUnixNanos := getRequiredPeriod(p.holds).sinceUnixNanos
	p.Archive.RunTask(archiveReadTimeout, func(ctx context.Context) {
		records, err := read(ctx, sinceUnixNanos)
		if err != nil {
			err = fmt.Errorf("read the %s from the archive: %w", description, err)
		}
		p.Loop.Post(func() {
			*target = records
			done(err)
		})
	})
}

// addAppliedResolutions follows the listing's last page.
func (r *listingReader) addAppliedResolutions() {
	for _, resolution := range r.resolutions {
		if resolution.Gateway != r.gateway.Name || resolution.AppliedBody == "" {
			continue
		}
		body := []byte(resolution.AppliedBody)
		if earlier := cmp.Or(r.batch[resolution.Key], r.kept[resolution.Key]); earlier == nil {
			r.batch[resolution.Key] = &candidate{body: body, operatorDetail: appliedResolutionDetail}
		} else if !executor.IsEqualJSON(earlier.body, body) {
			earlier.isRepeated = true
		}
	}
}
