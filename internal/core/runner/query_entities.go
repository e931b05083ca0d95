package runner

// The log of reads names the entities of each query. They are no part of an outcome, so nothing here is replicated.

import (
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// addOtherEntity omits the home, and copies entity, which may be in reused memory.
func (c *Call) addOtherEntity(entities []string, entity string) []string {
	if entity == "" || entity == c.Command.Home || slices.Contains(entities, entity) {
		return entities
	}
	return append(entities, strings.Clone(entity))
}

// ListOtherEntities returns those beside its home that c declares or has discovered, and those of the index entries that it was given.
func (c *Call) ListOtherEntities(discovered []*corepb.Read) (entities []string) {
	for index := range c.Declared {
		entities = c.addOtherEntity(entities, c.Declared[index].Entity)
	}
	for _, read := range discovered {
		if len(read.Key) > 0 && read.Key[0] == state.RowPrefix {
			entities = c.addOtherEntity(entities, state.GetRowEntity(read.Key))
		}
	}
	for number, page := range c.IndexInputs.GetPages()[:min(len(c.IndexInputs.GetPages()), len(c.IndexInputs.GetScans()))] {
		for _, version := range append([]*modules.Version{c.Version}, c.Linkage.ListVersions()...) {
			indexes := version.ListIndexes()
			found := slices.IndexFunc(indexes, func(index *schema.Index) bool { return index.ID == c.IndexInputs.Scans[number].IndexId })
			if found < 0 {
				continue
			}
			for _, entry := range page.Entries {
				entityID, _ := indexes[found].SplitPosition(entry.Position)
				entities = append(entities, placement.FormatEntity(indexes[found].EntityType, string(entityID)))
			}
			break
		}
	}
	return entities
}

// ListOtherEntities is Call.ListOtherEntities for the call of the last run, with every entity that this has accessed.
func (r *Runner) ListOtherEntities(c *Call) []string {
	entities := c.ListOtherEntities(nil)
	for index := range r.workspace.entities {
		entities = c.addOtherEntity(entities, r.workspace.entities[index].name)
	}
	return entities
}
