package main

import (
	"context"
	"fmt"
	"net"
	"os"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/restore"
)

type backupRestoreNodeCommand struct {
	Directory string `arg:"" help:"The node's data directory: a new one, or that of an unfinished restore."`
	Listen    string `required:"" placeholder:"HOST:PORT" help:"The address of this node's URL."`
	backupLocationFlags
	restoredArchiveFlags
}

func (c *backupRestoreNodeCommand) Run(ctx context.Context) error {
	archive, err := c.loadArchive()
	if err != nil {
		return err
	}
	return c.useStore(ctx, func(store *blobstore.Store) error {
		listener, err := net.Listen("tcp", c.Listen)
		if err != nil {
			return err
		}
		defer listener.Close()
		fmt.Fprintf(os.Stderr, "Waiting on %s for 'quorate backup restore --on-nodes' or 'quorate backup rehearse'.\n", listener.Addr())
		isRestored, err := restore.ServeNode(ctx, restore.NodeOptions{DataDirectory: c.Directory, Listener: listener, Backups: store, Archive: archive})
		switch {
		case err != nil:
		case isRestored:
			fmt.Printf("Restored %s. Start the node with the files that 'quorate backup restore' has written.\n", c.Directory)
		default:
			fmt.Printf("The rehearsal has ended, and its data in %s is deleted.\n", c.Directory)
		}
		return err
	})
}
