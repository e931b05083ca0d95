package main

import (
	"context"

	"github.com/nivara-health/quorate/internal/daemon"
)

type nodeCommand struct {
	Config string `required:"" placeholder:"FILE" help:"The node's config file, such as n1.json, that 'cluster create' or 'dev' wrote."`
	logFlags
}

func (c *nodeCommand) Run(ctx context.Context) error {
	return daemon.Run(ctx, daemon.Options{ConfigPath: c.Config, Logger: c.newLogger()})
}
