package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"github.com/nivara-health/quorate/internal/library/handlerlog"
	"github.com/nivara-health/quorate/internal/process/daemon"
	"github.com/nivara-health/quorate/internal/process/sandbox"
)

type nodeCommand struct {
	Config     string `required:"" placeholder:"FILE" help:"The node's config file, such as n1.json, that 'cluster create' or 'dev' wrote."`
	HandlerLog string `placeholder:"FILE" help:"Append the messages and panics of handlers to this file. They may contain patient data."`

	AllowFaultInjection bool `help:"Accept a config that names fault injectors. Only for test clusters."`
	logFlags
}

func (c *nodeCommand) Run(ctx context.Context) error {
	// A hangup or a request to reload must not cost a voter. Certificates are reloaded without a signal.
	signal.Ignore(syscall.SIGHUP)
	catchBrokenPipe()
	// Unlike os.Executable, this does not resolve a symbolic link, which an upgrade may change.
	executable, _ := exec.LookPath(os.Args[0])
	logger := c.newLogger()
	options := daemon.Options{ConfigPath: c.Config, Executable: executable, CompilerArguments: []string{"compiler"}, Logger: logger}
	options.AllowFaultInjection = c.AllowFaultInjection
	if c.HandlerLog != "" {
		file, err := os.OpenFile(c.HandlerLog, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return fmt.Errorf("--handler-log: %w", err)
		}
		defer file.Close()
		options.WriteHandlerLog = handlerlog.NewWriter(file)
	}
	err := daemon.Run(ctx, options)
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

// compilerCommand is the child process in which a node compiles a module.
type compilerCommand struct{}

func (compilerCommand) Run(ctx context.Context) error {
	return sandbox.ServeCompiler(ctx, os.Stdin, os.Stdout)
}
