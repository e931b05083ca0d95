package client

import (
	"context"
	"fmt"
	"net/url"
)

// RollBack activates, on every partition, a version of module that has been
// deployed before. ListModules gives the code hashes. Retries run it once.
func (c *Client) RollBack(ctx context.Context, module string, codeHash Hash) error {
	_, err := c.runDeployment(ctx, fmt.Sprintf("/v1/modules/%s/versions/%s/activate", url.PathEscape(module), codeHash), nil)
	return err
}
