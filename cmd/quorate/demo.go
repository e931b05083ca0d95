package main

import (
	"context"
	"os"

	"golang.org/x/term"

	"github.com/nivara-health/quorate/internal/verify/demo"
)

type demoCommand struct {
	Commands int `default:"10000" help:"Number of claims, reversals and retries together."`
	seedFlag
}

func (c *demoCommand) Run(ctx context.Context) error {
	catchBrokenPipe()
	return demo.Run(ctx, demo.Options{
		CommandCount: c.Commands,
		Seed:         c.chooseSeed(),
		Output:       os.Stdout,
		IsTerminal:   term.IsTerminal(int(os.Stdout.Fd())),
	})
}
