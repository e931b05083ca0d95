package main

import (
	"context"

	"github.com/nivara-health/quorate/client"
)

type moduleOpenAPICommand struct {
	Module string `arg:"" help:"Name of a deployed module."`
	clientFlags
}

func (c *moduleOpenAPICommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		document, err := clusterClient.GetOpenAPI(ctx, c.Module)
		if err != nil {
			return err
		}
		return printJSON(document)
	})
}
