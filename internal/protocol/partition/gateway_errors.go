package partition

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

// listGatewayErrors returns the last failed call of each outbox that has had one since source started.
func listGatewayErrors(source *executor.Executor, outboxes []*wire.OutboxState) (gatewayErrors []*wire.GatewayError) {
	for _, outbox := range outboxes {
		if last := source.GetLastError(outbox.Gateway); last.Text != "" {
			gatewayErrors = append(gatewayErrors, &wire.GatewayError{Gateway: outbox.Gateway, UnixNanos: last.UnixNanos, Text: last.Text})
		}
	}
	return gatewayErrors
}
