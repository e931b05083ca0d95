package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/version"
)

type tokenRevokeCommand struct {
	ID       string `arg:"" help:"ID of the token, from 'token list'."`
	KeepWork bool   `aliases:"keep-jobs" help:"Let the timers, sends and jobs under the token's name go on, as after a routine rotation."`
	clientFlags
}

func (c *tokenRevokeCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		revoke := clusterClient.RevokeTokenEverywhere
		if c.KeepWork {
			revoke = clusterClient.RevokeTokenKeepingWork
		}
		revocationErr := revoke(ctx, c.ID)
		switch {
		case revocationErr == nil || errors.Is(revocationErr, client.ErrRevocationUnarchived):
			fmt.Printf("Revoked token %s.\n", c.ID)
		case !errors.Is(revocationErr, client.ErrRevocationIncomplete):
			return revocationErr
		}
		if c.KeepWork {
			return revocationErr
		}
		if err := c.holdWork(ctx, clusterClient); err != nil {
			return errors.Join(revocationErr, fmt.Errorf("the hold of the token's work is not confirmed, so repeat this command: %w", err))
		}
		return revocationErr
	})
}

// holdWork repeats the hold of the revocation with retries, until it is in force and a restore would keep it.
func (c *tokenRevokeCommand) holdWork(ctx context.Context, clusterClient *client.Client) error {
	process, err := clusterClient.GetProcess(ctx, "")
	if err != nil {
		return err
	}
	if !version.CallerHolds.AppliesAt(process.ProtocolVersion) {
		paused, err := clusterClient.PauseJobsOfToken(ctx, c.ID)
		for _, job := range paused {
			fmt.Printf("Paused its job %s %s %s. 'quorate jobs resume' continues it, and 'quorate jobs cancel' ends it.\n", job.Module, job.Name, job.ID)
		}
		fmt.Println("Its timers and sends go on. To hold them, repeat this command after 'quorate cluster finalize-upgrade'.")
		return err
	}
	tokens, err := clusterClient.ListTokens(ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(tokens, func(token client.Token) bool { return token.ID == c.ID })
	if index < 0 {
		return errors.New("the node lists no token with that ID")
	}
	return callerArguments{tokens[index].Name, tokens[index].Tenant}.holdWork(ctx, clusterClient)
}

type callerArguments struct {
	Name   string `arg:"" help:"The name of a token, or 'oidc:' and the subject of an OIDC token."`
	Tenant string `help:"Its tenant, if it has one."`
}

// operateEverywhere calls operate for every partition.
func (a callerArguments) operateEverywhere(ctx context.Context, clusterClient *client.Client, operate func(context.Context, int, string, string) error) error {
	status, err := clusterClient.GetStatus(ctx)
	if err != nil {
		return err
	}
	failures := operatePartitions(status.Partitions, func(partition int) error { return operate(ctx, partition, a.Name, a.Tenant) })
	if len(failures) > 0 {
		return fmt.Errorf("%d of %d partitions have not confirmed it; %w", len(failures), len(status.Partitions), failures[0])
	}
	return nil
}

func (a callerArguments) holdWork(ctx context.Context, clusterClient *client.Client) error {
	if err := a.operateEverywhere(ctx, clusterClient, clusterClient.HoldCaller); err != nil {
		return err
	}
	arguments := strconv.Quote(a.Name)
	if a.Tenant != "" {
		arguments += " --tenant " + strconv.Quote(a.Tenant)
	}
	fmt.Printf("Its timers, sends and jobs are held. 'quorate sends list' and 'quorate jobs list' show those that are due, and 'quorate token release %s' lets them run.\n", arguments)
	return nil
}

type tokenHoldCommand struct {
	callerArguments
	clientFlags
}

func (c *tokenHoldCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		// A restore can drop a token and keep its work, so an unknown name is no error.
		tokens, err := clusterClient.ListTokens(ctx)
		isCaller := func(token client.Token) bool { return token.Name == c.Name && token.Tenant == c.Tenant }
		if err == nil && !strings.HasPrefix(c.Name, "oidc:") && !slices.ContainsFunc(tokens, isCaller) {
			fmt.Println("No listed token has that name and tenant, so check their spelling.")
		}
		return c.holdWork(ctx, clusterClient)
	})
}

type tokenReleaseCommand struct {
	callerArguments
	clientFlags
}

func (c *tokenReleaseCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		err := c.operateEverywhere(ctx, clusterClient, clusterClient.ReleaseCaller)
		if err == nil {
			fmt.Println("Its timers, sends and jobs run again.")
		}
		return err
	})
}
