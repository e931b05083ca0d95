package matching

import (
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/executor/simgateway"
)

// GetScope implements executor.Client.
func (scriptedGateway) GetScope(*config.Gateway) uint64 { return simgateway.DefaultScope }
