// Command peers measures another system and Quorate alternately, with the same
// load generator, search, workload and checks. The script run installs and starts it.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

func main() {
	var commands struct {
		Compare         compareCommand  `cmd:"" default:"withargs" help:"Measure a peer and Quorate alternately."`
		DispatchPayouts dispatchCommand `cmd:"" hidden:""`
		ServeHandlers   serveCommand    `cmd:"" hidden:""`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}
