package client

import "time"

// The values of Index.Phase.
const (
	IndexBuilding = "building"
	IndexReady    = "ready"
	IndexDropping = "dropping"
)

// Index describes one secondary index on one partition.
type Index struct {
	Module string `json:"module"`
	Name   string `json:"name"`
	// ID tells two definitions with one name apart.
	ID    string `json:"id"`
	Phase string `json:"phase"`
	// RetiredAt is absent while the active version declares the index.
	RetiredAt time.Time `json:"retired_at,omitzero"`
	// VisitedRowCount counts the rows that the build has read, those of the entity type's other tables included.
	VisitedRowCount uint64 `json:"visited_row_count"`
	// OversizedRowCount counts the rows whose keys exceed a limit. A scan fails if its range may contain one.
	OversizedRowCount uint64 `json:"oversized_row_count"`
}
