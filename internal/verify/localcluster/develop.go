package localcluster

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/library/handlerlog"
)

// enableHandlerLog makes node write the messages of handlers to a file that is empty now.
func (c *Cluster) enableHandlerLog(node *Node) error {
	node.Command = append(node.Command, "--handler-log", c.getHandlerLogPath(node))
	return os.WriteFile(c.getHandlerLogPath(node), nil, 0o600)
}

func (c *Cluster) getHandlerLogPath(node *Node) string {
	return c.getPath(logDirectoryName, node.Name+".handlers.jsonl")
}

// FollowHandlerLogs calls report for each message since start, until ctx ends. It requires Options.LogHandlers.
func (c *Cluster) FollowHandlerLogs(ctx context.Context, start time.Time, report func(handlerlog.Record)) error {
	var paths []string
	for _, node := range c.Nodes {
		paths = append(paths, c.getHandlerLogPath(node))
	}
	return handlerlog.NewFollower(paths, start).Run(ctx, report)
}

// RedeployModule builds and deploys Options.ModuleDirectory again.
func (c *Cluster) RedeployModule(ctx context.Context) (client.Hash, error) {
	artifact, err := c.buildModule(ctx)
	if err != nil {
		return client.Hash{}, err
	}
	codeHash, err := c.Client.Deploy(ctx, execution.CompressArtifact(artifact))
	return codeHash, c.explainDeploymentError(err)
}

func (c *Cluster) explainDeploymentError(err error) error {
	if client.GetCode(err) == client.CodeInvalidRequest {
		return fmt.Errorf("%w\nTo discard the earlier versions and their data, stop the cluster and delete %s", err, c.Directory)
	}
	return err
}
