package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/nivara-health/quorate/client"
)

const minCodeHashPrefixLength = 6

// The version is explicit, so that repeating the command after a lost reply cannot roll back further.
type moduleRollbackCommand struct {
	Module   string `arg:"" help:"Name of the module."`
	CodeHash string `arg:"" help:"Code hash of a version from 'module list', or at least its first 6 digits."`
	clientFlags
}

func (c *moduleRollbackCommand) Run(ctx context.Context) error {
	if len(c.CodeHash) < minCodeHashPrefixLength {
		return fmt.Errorf("code hash has %d digits, expected at least %d", len(c.CodeHash), minCodeHashPrefixLength)
	}
	return c.useClient(func(clusterClient *client.Client) error {
		modules, err := clusterClient.ListModules(ctx)
		if err != nil {
			return err
		}
		var matches []client.Hash
		for _, module := range modules {
			for _, version := range module.Versions {
				if module.Name == c.Module && strings.HasPrefix(version.CodeHash.String(), strings.ToLower(c.CodeHash)) {
					matches = append(matches, version.CodeHash)
				}
			}
		}
		if len(matches) != 1 {
			return fmt.Errorf("%d versions of module %s match %s, expected 1; see 'quorate module list'", len(matches), c.Module, c.CodeHash)
		}
		return activateVersion(ctx, clusterClient, matches[0], func() error {
			return clusterClient.RollBack(ctx, c.Module, matches[0])
		})
	})
}

// activateVersion calls activate and, if that is a rollback, reports the data that it hides.
func activateVersion(ctx context.Context, cluster *client.Client, codeHash client.Hash, activate func() error) error {
	hiddenNames, err := cluster.ListHiddenNames(ctx, codeHash)
	if err != nil {
		return err
	}
	if err := activate(); err != nil {
		return err
	}
	fmt.Printf("Code hash %s is active on every partition.\n", codeHash)
	for _, name := range hiddenNames {
		fmt.Printf("This version lacks %q. Its data is kept for a version that declares it.\n", name)
	}
	return nil
}
