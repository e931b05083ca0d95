package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"syscall"

	"github.com/nivara-health/quorate/internal/daemon"
)

type nodeCommand struct {
	Config string `required:"" placeholder:"FILE" help:"The node's config file, such as n1.json, that 'cluster create' or 'dev' wrote."`
	logFlags
}

func (c *nodeCommand) Run(ctx context.Context) error {
	// Unlike os.Executable, this does not resolve a symbolic link, which an upgrade may change.
	executable, _ := exec.LookPath(os.Args[0])
	logger := c.newLogger()
	err := daemon.Run(ctx, daemon.Options{ConfigPath: c.Config, Executable: executable, Logger: logger})
	if !errors.Is(err, daemon.ErrRestartRequested) {
		return err
	}
	select {
	case <-ctx.Done(): // A signal during the stop takes precedence.
		return nil
	default:
		logger.Info("restarting", "executable", executable)
		return syscall.Exec(executable, os.Args, os.Environ())
	}
}
