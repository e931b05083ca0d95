package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
)

// ErrRevocationUnarchived means that the nodes refuse a token, but that a restore with --keep-tokens may revive it.
var ErrRevocationUnarchived = errors.New("the nodes refuse the token, but the archive has not recorded that, " +
	"so a restore with --keep-tokens may revive it; repeat the revocation once the archive works")

// ErrRevocationIncomplete means that at least one node refuses a token, and that others may still accept it.
var ErrRevocationIncomplete = errors.New("only some nodes have confirmed the revocation")

// RevokeTokenEverywhere revokes a token through the control group. Unless more than half of the nodes then
// confirm it, it tells each node. Its error then wraps ErrRevocationIncomplete and names the nodes that may still accept the token, or is ErrRevocationUnarchived.
// From protocol 6, each partition holds the token's deferred work. A nil error does not confirm that; HoldCaller and Revocation.Complete do.
func (c *Client) RevokeTokenEverywhere(ctx context.Context, tokenID string) error {
	return c.revokeEverywhere(ctx, tokenID, "")
}

// RevokeTokenKeepingWork is RevokeTokenEverywhere without the hold, for a token that nobody has misused.
func (c *Client) RevokeTokenKeepingWork(ctx context.Context, tokenID string) error {
	return c.revokeEverywhere(ctx, tokenID, "?keep_work=true")
}

// HoldCaller keeps partition from running the timers, sends and jobs that a token's name, or an OIDC subject, has set off until now.
// tenant may be empty. Call it for every partition. It returns once a restore would keep the hold.
func (c *Client) HoldCaller(ctx context.Context, partition int, subject, tenant string) error {
	return c.postCallerAction(ctx, partition, "hold", subject, tenant)
}

// ReleaseCaller reverses HoldCaller, or the hold of a revocation. It fails with CodeNotFound if there never was one.
func (c *Client) ReleaseCaller(ctx context.Context, partition int, subject, tenant string) error {
	return c.postCallerAction(ctx, partition, "release", subject, tenant)
}

func (c *Client) postCallerAction(ctx context.Context, partition int, action, subject, tenant string) error {
	if err := c.Connect(ctx); err != nil {
		return err
	}
	path := fmt.Sprintf("/v1/partitions/%d/callers/%s?%s", partition, action, url.Values{"subject": {subject}, "tenant": {tenant}}.Encode())
	return c.callHTTP(ctx, httpCall{method: http.MethodPost, path: path, id: c.NewCommandID()}, &struct{}{})
}

func (c *Client) revokeEverywhere(ctx context.Context, tokenID, query string) error {
	revocation, err := c.postRevocation(ctx, "", tokenID, query)
	if err != nil || revocation.Complete {
		return err
	}
	status, err := c.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRevocationIncomplete, err)
	}
	isOnMajority := revocation.Replicated && c.isRevokedOnMajority(ctx, status, tokenID)
	if isOnMajority && !revocation.Unarchived {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	failures := make([]error, len(status.Nodes))
	var isArchived atomic.Bool
	isArchived.Store(!revocation.Unarchived)
	var requests sync.WaitGroup
	for index, member := range status.Nodes {
		requests.Go(func() {
			if answer, err := c.postRevocation(ctx, member.URL, tokenID, query); err != nil {
				failures[index] = fmt.Errorf("node %s may accept the token until it reaches the control group: %w", member.ID, err)
			} else if !answer.Unarchived {
				isArchived.Store(true)
			}
		})
	}
	requests.Wait()
	if err := errors.Join(failures...); err != nil && !isOnMajority {
		return fmt.Errorf("%w: %w", ErrRevocationIncomplete, err)
	} else if !isArchived.Load() {
		return ErrRevocationUnarchived
	}
	return nil
}

// isRevokedOnMajority asks the nodes, because their liveness lags behind a split. Half of the nodes keep their
// token lease without the control group, and every such half overlaps a majority.
func (c *Client) isRevokedOnMajority(ctx context.Context, status *Status, tokenID string) bool {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	majority := int64(len(status.Nodes)/2 + 1)
	var confirmationCount atomic.Int64
	var requests sync.WaitGroup
	for _, member := range status.Nodes {
		requests.Go(func() {
			list, err := fetchDocument[struct{ Tokens []Token }](ctx, c, member.URL, "/v1/tokens")
			isRevoked := err == nil && slices.ContainsFunc(list.Tokens, func(token Token) bool { return token.ID == tokenID && token.Revoked })
			if isRevoked && confirmationCount.Add(1) == majority {
				cancel()
			}
		})
	}
	requests.Wait()
	return confirmationCount.Load() >= majority
}
