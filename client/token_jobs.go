package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// maxConcurrentPauseCount bounds the pauses in flight, each of which waits for the archive.
const maxConcurrentPauseCount = 32

// PauseJobsOfToken pauses the jobs that were started under the name and tenant of a token, and that can still have a run.
// Below protocol 6, a job outlives a revocation without this. It returns those that it has paused, also with an error.
func (c *Client) PauseJobsOfToken(ctx context.Context, tokenID string) (paused []JobKey, _ error) {
	keys, err := c.listActiveJobsOfToken(ctx, tokenID)
	failures, semaphore := make([]error, len(keys)), make(chan struct{}, maxConcurrentPauseCount)
	var pauses sync.WaitGroup
	for index, key := range keys {
		semaphore <- struct{}{}
		pauses.Go(func() {
			failures[index] = c.PauseJob(ctx, key)
			<-semaphore
		})
	}
	pauses.Wait()
	for index, key := range keys {
		if failures[index] == nil {
			paused = append(paused, key)
		} else if err == nil {
			err = fmt.Errorf("pause job %s of %s/%s: %w", key.ID, key.Module, key.Name, failures[index])
		}
	}
	return paused, err
}

func (c *Client) listActiveJobsOfToken(ctx context.Context, tokenID string) (keys []JobKey, _ error) {
	// The list of jobs needs partition 0, which a revocation otherwise does not.
	if hasJobs, err := c.hasVersionWithJobs(ctx); !hasJobs {
		return nil, err
	}
	tokens, err := c.ListTokens(ctx)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(tokens, func(token Token) bool { return token.ID == tokenID })
	if index < 0 {
		return nil, errors.New("no token has that ID")
	}
	for cursor := ""; ; {
		page, err := c.ListJobs(ctx, cursor)
		for _, job := range page.Jobs {
			isActive := !slices.Contains([]JobState{JobPausing, JobPaused, JobCancelled, JobFinished}, job.State)
			if isActive && job.Subject == tokens[index].Name && job.Tenant == tokens[index].Tenant {
				keys = append(keys, job.JobKey)
			}
		}
		if cursor = page.NextCursor; err != nil || cursor == "" {
			return keys, err
		}
	}
}

func (c *Client) hasVersionWithJobs(ctx context.Context) (bool, error) {
	current, err := c.getTopology(ctx)
	if err != nil {
		return false, err
	}
	for _, module := range current.catalog.GetWireCatalog().GetModules() {
		for _, version := range current.catalog.ListVersions(module.Name) {
			if len(version.Manifest.Jobs) > 0 {
				return true, nil
			}
		}
	}
	return false, nil
}
