package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

type moduleCommand struct {
	New       moduleNewCommand       `cmd:"" help:"Create a project with handlers, tests and a copy of the SDK."`
	UpdateSDK moduleUpdateSDKCommand `cmd:"" name:"update-sdk" help:"Replace a project's copy of the SDK with the one in this binary."`
	Build     moduleBuildCommand     `cmd:"" help:"Compile a module and print its code hash."`
	Deploy    moduleDeployCommand    `cmd:"" help:"Build a module and activate it on every partition."`
	Rollback  moduleRollbackCommand  `cmd:"" help:"Activate an earlier version of a module on every partition."`
	List      moduleListCommand      `cmd:"" help:"List the deployed modules and their versions."`
	OpenAPI   moduleOpenAPICommand   `cmd:"" name:"openapi" help:"Print the OpenAPI document of a module's active version."`
}

type moduleBuildCommand struct {
	Directory string `arg:"" type:"existingdir" help:"Directory of the module's main package."`
	Output    string `short:"o" placeholder:"FILE" help:"Write the artifact to this file, for 'module deploy'."`
}

func (c *moduleBuildCommand) Run(ctx context.Context) error {
	artifact, err := buildModule(ctx, c.Directory)
	if err != nil {
		return err
	}
	manifest := &wire.Manifest{}
	if err := manifest.UnmarshalVT(artifact.Manifest); err != nil {
		return fmt.Errorf("decode the manifest: %w", err)
	}
	if c.Output != "" {
		if err := os.WriteFile(c.Output, execution.CompressArtifact(artifact), 0o644); err != nil {
			return fmt.Errorf("--output: %w", err)
		}
	}
	fmt.Printf("Built %s: %d handlers, %d KiB of Wasm, code hash %x\n",
		manifest.Module, len(manifest.Handlers), len(artifact.Wasm)>>10, execution.ComputeCodeHash(artifact))
	return nil
}

func buildModule(ctx context.Context, directory string) (*wire.Artifact, error) {
	artifact, replayedCount, err := modulebuild.BuildAndReplayTests(ctx, directory)
	if err != nil {
		return nil, err
	}
	isOutdated, err := modulebuild.CheckLinkedSDK(ctx, directory)
	if err != nil {
		return nil, err
	}
	if isOutdated {
		fmt.Fprintln(os.Stderr, "The module's SDK differs from this binary's; 'quorate module update-sdk' in the project replaces it.")
	}
	fmt.Fprintf(os.Stderr, "Checked %d invocations of the module's tests in the sandbox.\n", replayedCount)
	return artifact, nil
}

type moduleDeployCommand struct {
	Path string `arg:"" help:"Directory of the module's main package, or an artifact from 'module build --output'."`
	clientFlags
}

func (c *moduleDeployCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		compressedArtifact, err := c.loadArtifact(ctx)
		if err != nil {
			return err
		}
		artifact, err := execution.DecompressArtifact(compressedArtifact)
		if err != nil {
			return fmt.Errorf("%s: %w", c.Path, err)
		}
		return activateVersion(ctx, clusterClient, client.Hash(execution.ComputeCodeHash(artifact)), func() error {
			_, err := clusterClient.Deploy(ctx, compressedArtifact)
			return err
		})
	})
}

func (c *moduleDeployCommand) loadArtifact(ctx context.Context) (compressed []byte, err error) {
	info, err := os.Stat(c.Path)
	switch {
	case err != nil:
		return nil, err
	case !info.IsDir() && info.Size() > execution.MaxCompressedArtifactBytes:
		return nil, fmt.Errorf("%s has %d bytes, expected at most %d", c.Path, info.Size(), execution.MaxCompressedArtifactBytes)
	case !info.IsDir():
		return os.ReadFile(c.Path)
	}
	artifact, err := buildModule(ctx, c.Path)
	if err != nil {
		return nil, err
	}
	return execution.CompressArtifact(artifact), nil
}

type moduleListCommand struct {
	JSON bool `help:"Print JSON, with each version's handlers."`
	clientFlags
}

func (c *moduleListCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		modules, err := clusterClient.ListModules(ctx)
		if err != nil {
			return err
		}
		if c.JSON {
			return printJSON(modules)
		}
		versions := newTable("MODULE", "CODE HASH", "DEPLOYED", "COMMANDS", "QUERIES", "ACTIVE")
		for _, module := range modules {
			for _, version := range module.Versions {
				versions.addRow(module.Name, version.CodeHash, version.DeployedAt.Format(time.RFC3339),
					len(version.Commands), len(version.Queries), version.CodeHash == module.ActiveCodeHash)
			}
		}
		return versions.Flush()
	})
}
