package daemon

import (
	"context"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/issuer"
)

// startIssuerVerifier returns nil unless the cluster accepts OIDC tokens. The node does not wait for the issuer.
func (i *instance) startIssuerVerifier(ctx context.Context) *issuer.Verifier {
	if i.config.Cluster.OIDC == (config.OIDC{}) {
		return nil
	}
	verifier := issuer.NewVerifier(issuer.Options{
		OIDC: i.config.Cluster.OIDC, GetTime: time.Now, Logger: i.logger, KeyFile: i.getStatePath() + ".oidc-keys",
	})
	go verifier.MaintainKeys(ctx)
	return verifier
}
