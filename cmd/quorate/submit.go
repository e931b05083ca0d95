package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/nivara-health/quorate/client"
)

type submitCommand struct {
	requestFlags
	ID      client.CommandID `placeholder:"UUID" help:"Command ID (a UUIDv7) of a single request, to retry it. New by default."`
	WithIDs bool             `name:"with-ids" help:"Each line is {\"command_id\": UUID, \"request\": {...}}, so that the file can be submitted again safely."`
	Batch   bool             `help:"Use batch priority, which is refused first under overload."`
}

func (c *submitCommand) Run(ctx context.Context) error {
	if c.File != "" && !c.ID.IsZero() {
		return newUsageError("--id applies to a single request; use --with-ids for a file")
	}
	return c.sendRequests(ctx, func(clusterClient *client.Client, session *client.Session, request []byte, done func(*client.Result, error)) {
		command := client.Command{ID: c.ID, Module: c.Module, Name: c.Handler, Request: request, Session: session, BatchPriority: c.Batch}
		if c.WithIDs {
			var err error
			if command.ID, command.Request, err = parseLineWithID(request); err != nil {
				done(nil, err)
				return
			}
		}
		clusterClient.SubmitAsync(ctx, command, done)
	})
}

func parseLineWithID(line []byte) (client.CommandID, json.RawMessage, error) {
	var fields struct {
		CommandID client.CommandID `json:"command_id"`
		Request   json.RawMessage  `json:"request"`
	}
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&fields)
	if err == nil && (fields.CommandID.IsZero() || fields.Request == nil || decoder.InputOffset() < int64(len(line))) {
		err = errors.New("a field is missing, or text follows the object")
	}
	if err != nil {
		err = fmt.Errorf(`expected {"command_id": UUID, "request": {...}}: %w`, err)
	}
	return fields.CommandID, fields.Request, err
}
