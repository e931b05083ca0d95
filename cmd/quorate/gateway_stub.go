package main

import (
	"context"

	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

type gatewayStubCommand struct {
	DataDir           string   `required:"" placeholder:"DIR" help:"Directory of the call log, from which the keys are restored."`
	Listen            string   `default:"${gateway_address}" help:"Host and port to listen on."`
	Shards            []string `placeholder:"URL" help:"All stubs that act as one bank, as http://HOST:PORT, in the same order on each."`
	ShardIndex        int      `placeholder:"N" help:"Index of this stub in --shards, from 0."`
	ACH               bool     `help:"Accept each payout, and settle or return it later."`
	WebhookURL        []string `placeholder:"URL" and:"webhook" help:"Post each event to the first of these URLs that takes it."`
	WebhookSecretFile string   `type:"existingfile" placeholder:"FILE" and:"webhook" help:"Sign events with the first secret in this file."`
	logFlags
}

func (c *gatewayStubCommand) Run(ctx context.Context) error {
	return gatewaystub.Run(ctx, gatewaystub.Options{
		Address: c.Listen, DataDirectory: c.DataDir, ShardURLs: c.Shards, ShardIndex: c.ShardIndex, Logger: c.newLogger(),
		IsACH: c.ACH, WebhookURLs: c.WebhookURL, WebhookSecretFile: c.WebhookSecretFile,
	})
}
