package main

import (
	"context"
	"fmt"

	"github.com/nivara-health/quorate/client"
)

type effectsReleaseCommand struct {
	OriginalArchive bool   `help:"Instead of a statement: attest that the archive is the original, not an older copy. A manual hold refuses it."`
	Note            string `placeholder:"TEXT" help:"Reason, which the audit log records."`
	gatewayNameFlags
}

func (c *effectsReleaseCommand) Run(ctx context.Context) error {
	return c.useOneGateway(ctx, func(clusterClient *client.Client) error {
		staysOpen := newOpenDetector()
		summary, err := waitForHold(ctx, clusterClient, c.Gateway, func(summary holdSummary) bool {
			return c.OriginalArchive || summary.needsOperator() || summary.hold.Stage == client.HoldReleasing || staysOpen(summary)
		})
		switch {
		case err != nil:
			return err
		case summary.hold == nil && len(summary.otherHeldGateways) > 0:
			fmt.Println(summary.describeEnd(c.Gateway))
			return nil
		case summary.hold == nil:
			fmt.Printf("Payments through gateway %s are not held.\n", c.Gateway)
			return nil
		case summary.hold.Stage == client.HoldComparing && !c.OriginalArchive:
			return requireNoHold(summary, nil)
		}
		if err := clusterClient.ReleaseHold(ctx, c.Gateway, client.HoldRelease{OriginalArchive: c.OriginalArchive, Note: c.Note}); err != nil {
			return err
		}
		summary, err = waitForHold(ctx, clusterClient, c.Gateway, newOpenDetector())
		if err := requireNoHold(summary, err); err != nil {
			return err
		}
		fmt.Println("Released the hold.", summary.describeEnd(c.Gateway))
		if !c.OriginalArchive {
			fmt.Println("Each effect that was unfinished needs review unless the gateway has applied it; see 'quorate effects list'.")
		}
		return nil
	})
}
