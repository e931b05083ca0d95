package main

import (
	"context"

	"github.com/nivara-health/quorate/internal/gatewaystub"
)

type gatewayStubCommand struct {
	DataDir string `required:"" placeholder:"DIR" help:"Directory of the call log, from which the keys are restored."`
	Listen  string `default:"${gateway_address}" help:"Host and port to listen on."`
	logFlags
}

func (c *gatewayStubCommand) Run(ctx context.Context) error {
	return gatewaystub.Run(ctx, gatewaystub.Options{Address: c.Listen, DataDirectory: c.DataDir, Logger: c.newLogger()})
}
