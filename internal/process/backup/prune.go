package backup

// Prune deletes a backup only for one that replaces it: the base, from which a restore reaches any time of the kept period.
// The base has been read whole, and the archive's current history contains it. deletion.go has the protocol.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// maxCreationTime is the age from which an incomplete backup counts as abandoned, once a later one is complete and it gets no parts.
const maxCreationTime = 24 * time.Hour

// PruneOptions is the argument of Prune.
type PruneOptions struct {
	Now time.Time
	// Keep is the period before Now to any time of which a restore must stay possible.
	Keep   time.Duration
	DryRun bool
	// CheckHistory is required.
	CheckHistory HistoryCheck
	// OnSkip, if set, receives each backup that replaces no other, with an ErrNotInHistory.
	OnSkip func(name string, err error)
	// OnDelete receives each backup's name after its deletion.
	OnDelete func(name string)
}

func formatNameTime(t time.Time) string { return t.UTC().Format(nameTimeLayout) }

// isBefore reports whether the backup called name began before t.
func isBefore(name string, t time.Time) bool { return name < formatNameTime(t) }

// pruner is one call of Prune.
type pruner struct {
	PruneOptions
	store      ObjectStore
	backups    []*Listed
	incomplete []string
	records    []string
	// markersByName has the markers of deletions.
	markersByName map[string][]string
}

// prunePlan has what a base replaces. Each backup precedes its parent.
type prunePlan struct {
	baseName                      string
	complete, incomplete, records []string
	// remainders are incomplete, because their deletion was interrupted or a rekey has written objects again.
	remainders []string
}

// Prune keeps the backups of the period, the last one before it that can be restored, the nodes' last one, those that a
// restore since then has used, and their ancestors. A restore that begins with the newest backup therefore has options.Keep
// to read it. If a backup turns out to be damaged, Prune keeps an earlier one too, and returns that error at its end.
func Prune(ctx context.Context, store ObjectStore, options PruneOptions) (err error) {
	p := &pruner{PruneOptions: options, store: store}
	if p.backups, p.incomplete, err = ListBackups(ctx, store); err != nil {
		return err
	}
	if p.records, err = store.List(ctx, export.RestorePrefix); err != nil {
		return err
	}
	if p.markersByName, err = listMarkers(ctx, store); err != nil {
		return err
	}
	var damageErr error
	for {
		base := p.findBase()
		plan, err := p.planDeletions(base)
		if err != nil {
			return err
		}
		if len(plan.complete) > 0 {
			base.Err = checkReplacement(ctx, store, p.CheckHistory, base.Manifest)
		}
		if len(plan.complete) == 0 || base.Err == nil {
			return errors.Join(p.deletePlanned(ctx, plan), damageErr)
		}
		if errors.Is(base.Err, ErrNotInHistory) {
			if p.OnSkip != nil {
				p.OnSkip(base.Name, base.Err)
			}
			continue
		}
		if !blobstore.IsUndecryptable(base.Err) {
			return fmt.Errorf("backup %s would replace others and cannot be verified, so nothing is deleted: %w", base.Name, base.Err)
		}
		damageErr = cmp.Or(damageErr, fmt.Errorf("backup %s cannot be restored, so an earlier one is kept; begin a new chain: %w", base.Name, base.Err))
	}
}

// findBase returns the last backup before the period that lacks no object, or nil. It must be of the newest backup's
// cluster, whose restore may have discarded those of its predecessors.
func (p *pruner) findBase() *Listed {
	var clusterID string
	for _, listed := range slices.Backward(p.backups) {
		if listed.Manifest == nil {
			continue
		}
		clusterID = cmp.Or(clusterID, listed.Manifest.Cluster.ID)
		if listed.Err == nil && listed.Manifest.Cluster.ID == clusterID && isBefore(listed.Name, p.Now.Add(-p.Keep)) {
			return listed
		}
	}
	return nil
}

// mayBeForeign reports whether listed can be of a cluster that only shares the location with base, which then does not replace it.
func mayBeForeign(listed, base *Listed) bool {
	if listed.Manifest == nil {
		return errors.Is(listed.Err, blobstore.ErrUnknownKey) && !errors.Is(listed.Err, blobstore.ErrRetiredKey)
	}
	return !haveSameOriginal(listed.Manifest, base.Manifest)
}

func (p *pruner) planDeletions(base *Listed) (plan prunePlan, _ error) {
	var newestName string
	if base != nil {
		plan.baseName = base.Name
	}
	isKept := map[string]bool{findNextParent(p.backups): true}
	for _, record := range p.records {
		timeText, name := parseRestoreRecord(record)
		if plan.baseName < timeText {
			isKept[name] = true
		} else if IsObjectName(record) {
			plan.records = append(plan.records, record)
		}
	}
	for _, listed := range slices.Backward(p.backups) {
		switch {
		case listed.Name < plan.baseName && !isKept[listed.Name]:
			if !mayBeForeign(listed, base) {
				plan.complete = append(plan.complete, listed.Name)
			}
		case listed.Manifest == nil:
			return plan, fmt.Errorf("the parent of a backup that is kept is unknown, so nothing is deleted: %w", listed.Err)
		default:
			isKept[listed.Manifest.ParentName], newestName = true, max(newestName, listed.Name)
		}
	}
	for _, name := range p.incomplete {
		// The parts of a kept backup's parent stay, in case its manifest is recovered.
		switch {
		case isKept[name]:
		case len(p.markersByName[name]) > 0:
			plan.remainders = append(plan.remainders, name)
		case name < newestName && isBefore(name, p.Now.Add(-maxCreationTime)):
			plan.incomplete = append(plan.incomplete, name)
		}
	}
	return plan, nil
}

func (p *pruner) deletePlanned(ctx context.Context, plan prunePlan) error {
	var abandonedNames []string
	for _, name := range plan.incomplete {
		isRunning, err := hasRecentPart(ctx, p.store, name, p.Now)
		if err = errors.Join(err, requireNoManifest(ctx, p.store, name)); err != nil {
			return err
		} else if !isRunning {
			abandonedNames = append(abandonedNames, name)
		}
	}
	// These need no marker, so they make room for the markers in a full location.
	if err := p.deleteBackups(ctx, slices.Concat(plan.remainders, abandonedNames)); err != nil {
		return err
	}
	if p.DryRun {
		return p.deleteBackups(ctx, plan.complete)
	}
	if err := markDeletions(ctx, p.store, plan.complete, p.records); err != nil {
		return err
	}
	if err := p.deleteBackups(ctx, plan.complete); err != nil {
		return err
	}
	if err := runForEach(ctx, 1, plan.records, p.store.Delete); err != nil {
		return err
	}
	listedNames := slices.Clone(p.incomplete)
	for _, listed := range p.backups {
		listedNames = append(listedNames, listed.Name)
	}
	return deleteOldMarkers(ctx, p.store, listedNames, p.Now)
}

func (p *pruner) deleteBackups(ctx context.Context, names []string) error {
	for _, name := range names {
		if !p.DryRun {
			if err := deleteObjects(ctx, p.store, name); err != nil && !errors.Is(err, blobstore.ErrNotFound) {
				return err
			}
		}
		p.OnDelete(name)
	}
	return nil
}
