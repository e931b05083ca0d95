package main

import (
	"context"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/requestfile"
	"github.com/nivara-health/quorate/internal/library/tracecontext"
)

type queryCommand struct {
	requestFlags
	Consistency string `enum:"strong,session" default:"strong" help:"strong sees every acknowledged command; session sees at least what --session-token has seen."`
}

func (c *queryCommand) Run(ctx context.Context) error {
	ctx = tracecontext.AddTraceparent(ctx, c.Traceparent)
	consistency := client.ConsistencyStrong
	if c.Consistency == "session" {
		consistency = client.ConsistencySession
	}
	return c.sendRequests(ctx, requestfile.SendLines, func(clusterClient *client.Client, session *client.Session, request []byte, done func(*client.Result, error)) {
		clusterClient.QueryAsync(ctx, client.Query{Module: c.Module, Name: c.Handler, Request: request, Session: session, Consistency: consistency}, done)
	})
}
