package executor

import "github.com/nivara-health/quorate/internal/library/probe"

var (
	stepSent               = probe.NewStep("executor.sent")
	stepBulkSent           = probe.NewStep("executor.bulk_sent")
	stepRetried            = probe.NewStep("executor.retried")
	stepLookupFound        = probe.NewStep("executor.lookup_found")
	stepLookupNotFound     = probe.NewStep("executor.lookup_not_found")
	stepInherited          = probe.NewStep("executor.inherited_intent")
	stepStallDetected      = probe.NewStep("executor.stall_detected")
	stepBreakerOpened      = probe.NewStep("executor.breaker_opened")
	stepCoordinatorChanged = probe.NewStep("executor.coordinator_changed")
)
