package client

import (
	"context"
	"fmt"
	"net/url"

	"github.com/nivara-health/quorate/internal/library/schema"
)

// RollBack activates, on every partition, a version of module that has been
// deployed before. ListModules gives the code hashes. Retries run it once. sessions are as in Deploy.
func (c *Client) RollBack(ctx context.Context, module string, codeHash Hash, sessions ...*Session) error {
	_, err := c.runDeployment(ctx, fmt.Sprintf("/v1/modules/%s/versions/%s/activate", url.PathEscape(module), codeHash), nil, sessions)
	return err
}

// ListHiddenNames returns the tables, fields and other permanent names of module's active version
// that the deployed version codeHash lacks. RollBack keeps their data, but no handler then reads it.
// It returns nothing for a version that has not been deployed.
func (c *Client) ListHiddenNames(ctx context.Context, codeHash Hash) ([]string, error) {
	if err := c.retry(ctx, CommandID{}, c.config.RequestTimeout, c.refreshTopology); err != nil {
		return nil, err
	}
	modules := c.router.topology.Load().catalog
	target := modules.GetVersion(codeHash[:])
	if target == nil {
		return nil, nil
	}
	// A module has no active version during its first deployment.
	active, _, _ := modules.GetActiveVersion(target.Manifest.Module)
	return schema.ListHiddenNames(active, target.Manifest), nil
}
