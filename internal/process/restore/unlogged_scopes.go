package restore

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/protocol/executor/httpgateway"
)

// recordUnloggedScopes covers a backup from before a gateway's first payment. A new archive lacks the only record
// of that payment's key scope, so matching would trust the listing of any URL that the restored configs are given.
func recordUnloggedScopes(cut *backup.Cut, options *Options) error {
	for index := range cut.Gateways {
		gateway := &cut.Gateways[index]
		if !options.NewArchive || cut.GatewaysWithScope[gateway.Name] {
			continue
		}
		scope, err := httpgateway.ComputeScopeWithoutFiles(gateway)
		if err != nil {
			return fmt.Errorf("compute the key scope of gateway %s: %w", gateway.Name, err)
		}
		uses := []config.LostScope{{Scope: scope, CutUnixNanos: cut.LogUnixNanos}}
		if gateway.LostScopes != nil {
			uses = append(uses, gateway.LostScopes.Uses...)
		}
		gateway.LostScopes = &config.LostScopes{Uses: uses}
	}
	return nil
}
