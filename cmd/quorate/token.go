package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/nivara-health/quorate/client"
)

type tokenCommand struct {
	Create  tokenCreateCommand  `cmd:"" help:"Create a token, and print it."`
	List    tokenListCommand    `cmd:"" help:"List the tokens."`
	Rotate  tokenRotateCommand  `cmd:"" help:"Replace a token with a new one, and print that."`
	Revoke  tokenRevokeCommand  `cmd:"" help:"Refuse a token from now on, and hold its timers, sends and jobs. A node that is cut off learns of it later; see docs/operating/security.md."`
	Hold    tokenHoldCommand    `cmd:"" help:"Hold the timers, sends and jobs that a caller has set off until now, as a revocation does."`
	Release tokenReleaseCommand `cmd:"" help:"Let the held timers, sends and jobs of a caller run. Its tokens stay revoked."`
}

type newTokenFlags struct {
	ExpiresIn *time.Duration `placeholder:"DURATION" help:"Lifetime of the new token; by default it does not expire."`
	clientFlags
}

func (f *newTokenFlags) createToken(ctx context.Context, request client.TokenRequest) error {
	if f.ExpiresIn != nil {
		if *f.ExpiresIn <= 0 {
			return newUsageError("--expires-in is %s, expected a positive duration; omit it for a token that does not expire", *f.ExpiresIn)
		}
		request.ExpiresAt = time.Now().Add(*f.ExpiresIn)
	}
	return f.useClient(func(clusterClient *client.Client) error {
		secret, token, err := clusterClient.CreateToken(ctx, request)
		if err != nil {
			if secret != "" {
				fmt.Fprintln(os.Stderr, "The token may have been created. This is its only copy:")
				fmt.Println(secret)
			}
			return err
		}
		fmt.Fprintf(os.Stderr, "Created token %s (%s). This is its only copy:\n", token.ID, token.Name)
		fmt.Println(secret)
		return nil
	})
}

type tokenCreateCommand struct {
	Name   string   `arg:"" help:"Who holds the token, such as claims-service."`
	Role   []string `required:"" placeholder:"ROLE" help:"Any of submit, read, audit, feed, deploy, monitor and admin, and roles of modules, such as claims:approver."`
	Module []string `placeholder:"NAME" help:"Modules to which the roles are limited; by default all."`
	Tenant *string  `placeholder:"TENANT" help:"The only tenant, such as a provider's ID, whose commands and data the token reaches; by default all."`
	newTokenFlags
}

func (c *tokenCreateCommand) Run(ctx context.Context) error {
	request := client.TokenRequest{Name: c.Name, Roles: c.Role, Modules: c.Module}
	if c.Tenant != nil {
		if request.Tenant = *c.Tenant; request.Tenant == "" {
			return newUsageError("--tenant is empty, expected a tenant; omit it for a token of all tenants")
		}
	}
	return c.createToken(ctx, request)
}

type tokenRotateCommand struct {
	ID    string        `arg:"" help:"ID of the token, from 'token list'."`
	Grace time.Duration `default:"24h" help:"How long the old token stays valid."`
	newTokenFlags
}

func (c *tokenRotateCommand) Run(ctx context.Context) error {
	if c.Grace < time.Second || c.Grace.Seconds() > math.MaxUint32 {
		return newUsageError("--grace is %s, expected 1s to 136 years; 'token revoke' ends a token at once", c.Grace)
	}
	return c.createToken(ctx, client.TokenRequest{Replaces: c.ID, GraceSeconds: uint32(c.Grace.Seconds())})
}

type tokenListCommand struct {
	JSON bool `help:"Print one JSON document a line."`
	clientFlags
}

func (c *tokenListCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		tokens, err := clusterClient.ListTokens(ctx)
		if err != nil {
			return err
		}
		if c.JSON {
			return printJSONLines(tokens)
		}
		rows := newTable("ID", "NAME", "ROLES", "MODULES", "TENANT", "STATE")
		for _, token := range tokens {
			rows.addRow(token.ID, token.Name, strings.Join(token.Roles, ","), cmp.Or(strings.Join(token.Modules, ","), "all"),
				cmp.Or(token.Tenant, "all"), formatTokenState(token))
		}
		return rows.Flush()
	})
}

func printJSONLines[T any](values []T) error {
	for _, value := range values {
		if err := printJSON(value); err != nil {
			return err
		}
	}
	return nil
}

func formatTokenState(token client.Token) string {
	switch {
	case token.Revoked:
		return "revoked"
	case token.ExpiresAt.IsZero():
		return "valid"
	case token.ExpiresAt.After(time.Now()):
		return "valid until " + token.ExpiresAt.Format(time.RFC3339)
	}
	return "expired"
}

type clusterActionsCommand struct {
	After string `placeholder:"ID" help:"List only the actions after the one with this ID."`
	JSON  bool   `help:"Print one JSON document a line."`
	clientFlags
}

func (c *clusterActionsCommand) Run(ctx context.Context) error {
	return c.useClient(func(clusterClient *client.Client) error {
		var actions []client.OperatorAction
		for afterID := c.After; ; afterID = actions[len(actions)-1].ID {
			page, err := clusterClient.ListOperatorActions(ctx, afterID)
			if err != nil {
				return err
			}
			if actions = append(actions, page...); len(page) == 0 {
				break
			}
		}
		if c.JSON {
			return printJSONLines(actions)
		}
		rows := newTable("TIME", "NODE", "TOKEN", "REQUEST", "STATUS", "LEAF", "DETAIL")
		for _, action := range actions {
			rows.addRow(action.Time.Format(time.RFC3339), action.Node, action.TokenName, action.Request, action.Status, action.LeafIndex, action.Detail)
		}
		return rows.Flush()
	})
}
