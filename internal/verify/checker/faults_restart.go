package checker

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// restartProcesses kills any number of nodes and keeps their restart markers. One may return with an old disk.
func (i *injection) restartProcesses(ctx context.Context) error {
	nodes, _ := i.drawNodes(1 + i.random.IntN(len(i.cluster.Nodes)))
	hasOldDisk := i.random.IntN(2) == 0
	if hasOldDisk {
		i.addDetail("old disk on %s", nodes[0].Name)
		defer os.RemoveAll(i.getCopyDirectory())
		if err := i.copyData(ctx, nodes[:1]); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		node.Process.Kill()
	}
	var err error
	if hasOldDisk {
		err = nodes[0].RollBackData(filepath.Join(i.getCopyDirectory(), nodes[0].Name))
	}
	i.holdFault(ctx)
	return errors.Join(err, localcluster.StartNodes(nodes...))
}
