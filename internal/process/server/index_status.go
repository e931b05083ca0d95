package server

import (
	"fmt"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

var indexPhases = map[wire.IndexPhase]string{
	wire.IndexPhase_INDEX_PHASE_BUILDING: client.IndexBuilding,
	wire.IndexPhase_INDEX_PHASE_READY:    client.IndexReady,
	wire.IndexPhase_INDEX_PHASE_DROPPING: client.IndexDropping,
}

func convertIndex(status *wire.IndexStatus) client.Index {
	return client.Index{
		Module: status.Module, Name: status.Name, ID: fmt.Sprintf("%016x", status.IndexId), Phase: indexPhases[status.Phase],
		RetiredAt: convertTime(status.RetiredUnixNanos), VisitedRowCount: status.VisitedRowCount, OversizedRowCount: status.OversizedRowCount,
	}
}
