package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/term"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/progress"
	"github.com/nivara-health/quorate/internal/command/requestfile"
	"github.com/nivara-health/quorate/internal/library/tracecontext"
)

// maxLineIDLead is how far the ID of a line may be ahead of the cluster's time and stop its job until then, instead of failing alone.
const maxLineIDLead = 5 * time.Minute

type submitCommand struct {
	requestFlags
	ID      commandIDFlag `placeholder:"UUID" help:"Command ID (a UUIDv7) of a single request, to retry it. New by default."`
	Results string        `placeholder:"FILE" help:"Where the answers to --file go; - is standard output. The default is the name of --file with .results.jsonl appended."`
	IDLog   string        `name:"id-log" placeholder:"FILE" help:"Where the command IDs of --file are stored, so that another run executes nothing twice. The default is the name of --file, after following links, with .ids appended."`
	WithIDs bool          `name:"with-ids" help:"Each line is {\"command_id\": UUID, \"request\": {...}}, so that a pipe can be submitted again safely."`
	Batch   *bool         `negatable:"" help:"Use batch priority, which is refused first under overload. It is the default for --file."`
}

// commandIDFlag refuses the nil UUID, which would otherwise mean that the flag is absent.
type commandIDFlag struct{ client.CommandID }

func (f *commandIDFlag) UnmarshalText(text []byte) (err error) {
	f.CommandID, err = client.ParseCommandID(string(text))
	return err
}

func (c *submitCommand) Run(ctx context.Context) error {
	catchBrokenPipe()
	ctx = tracecontext.AddTraceparent(ctx, c.Traceparent)
	if c.File != "" && !c.ID.IsZero() {
		return newUsageError("--id applies to a single request; use --with-ids for a file")
	}
	if c.File != "" && c.File != "-" {
		info, err := os.Stat(c.File)
		if err != nil {
			return fmt.Errorf("--file: %w", err)
		}
		if info.Mode().IsRegular() {
			return c.useSession(ctx, func(clusterClient *client.Client, session *client.Session) error {
				return c.runJob(ctx, clusterClient, session)
			})
		}
	}
	if c.IDLog != "" || c.Results != "" && c.Results != "-" {
		return newUsageError("--results and --id-log need a regular file as --file; other answers go to standard output")
	}
	return c.sendRequests(ctx, requestfile.SendCommands, func(clusterClient *client.Client, session *client.Session, request []byte, done func(*client.Result, error)) {
		c.submitRequest(ctx, clusterClient, client.Command{ID: c.ID.CommandID, Session: session}, request, done)
	})
}

// submitRequest completes command from the flags and from request.
func (c *submitCommand) submitRequest(ctx context.Context, clusterClient *client.Client, command client.Command, request []byte, done func(*client.Result, error)) {
	command.Module, command.Name, command.Request, command.BatchPriority = c.Module, c.Handler, request, c.File != ""
	if c.Batch != nil {
		command.BatchPriority = *c.Batch
	}
	if c.WithIDs {
		var err error
		if command.ID, command.Request, err = parseLineWithID(request); err != nil {
			done(nil, err)
			return
		}
		report := done
		done = func(result *client.Result, err error) {
			report(result, convertFutureIDRefusal(err, command.ID, clusterClient))
		}
	}
	clusterClient.SubmitAsync(ctx, command, done)
}

// convertFutureIDRefusal makes clock_skew final for a line whose ID no later run would get past in reasonable time.
// The line is sent first, since a cluster whose clocks were ahead may have its receipt.
func convertFutureIDRefusal(err error, id client.CommandID, clusterClient *client.Client) error {
	if client.GetCode(err) != client.CodeClockSkew || id.GetTime().Sub(clusterClient.NewCommandID().GetTime()) <= maxLineIDLead {
		return err
	}
	return &client.Error{Code: client.CodeInvalidRequest, CommandID: id, Message: fmt.Sprintf(
		"command_id is stamped %s, more than %v ahead of the cluster's time", id.GetTime().UTC().Format(time.RFC3339), maxLineIDLead)}
}

func (c *submitCommand) runJob(ctx context.Context, clusterClient *client.Client, session *client.Session) error {
	clusterID, err := clusterClient.GetClusterID(ctx)
	if err != nil {
		return err
	}
	inputPath, statePrefix, err := requestfile.ResolveInput(c.File, c.IDLog != "")
	if err != nil {
		return fmt.Errorf("--file: %w", err)
	}
	options := requestfile.JobOptions{
		InputPath: inputPath, IDLogPath: cmp.Or(c.IDLog, statePrefix+requestfile.IDLogSuffix), Output: os.Stdout, Concurrency: c.Concurrency,
		Target: fmt.Sprintf("cluster=%s module=%s command=%s with_ids=%t", clusterID, c.Module, c.Handler, c.WithIDs),
		AssignID: func(line []byte) client.CommandID {
			if !c.WithIDs {
				return clusterClient.NewCommandID()
			}
			id, _, _ := parseLineWithID(line) // Send reports the error.
			return id
		},
		HasFixedIDs: c.WithIDs, MayPrecedeCatalog: clusterClient.MayPrecedeCatalog,
		Send: func(command client.Command, line []byte, done func(*client.Result, error)) {
			command.Session = cmp.Or(command.Session, session)
			c.submitRequest(ctx, clusterClient, command, line, done)
		},
	}
	if c.Results != "-" {
		options.ResultsPath = cmp.Or(c.Results, statePrefix+".results.jsonl")
	}
	job, err := requestfile.OpenJob(ctx, options)
	if err != nil {
		return err
	}
	defer job.Close()
	if job.LostResultsPath != "" {
		fmt.Fprintf(os.Stderr, "The cluster has lost history of this job, so every line is sent again under its ID. Earlier results: %s\n", job.LostResultsPath)
	}
	answeredCount := job.Counts.GetTotal()
	fmt.Fprintf(os.Stderr, "%d requests, %d answered in earlier runs. Results: %s\n", job.RequestCount, answeredCount, cmp.Or(options.ResultsPath, "standard output"))
	display := progress.NewDisplay(os.Stderr, term.IsTerminal(int(os.Stderr.Fd())), "Submitted", max(job.RequestCount-answeredCount, 1))
	err = job.Run(ctx, func(answer requestfile.Answer) {
		if answer.Err != nil {
			display.PrintLine("line %d: %v", answer.LineNumber, answer.Err)
		}
		display.IncrementCount()
	})
	display.Clear()
	if err == nil {
		return reportCounts(job.Counts, nil)
	}
	if ctx.Err() != nil {
		err = errors.New("interrupted")
	}
	err = reportCounts(job.Counts, fmt.Errorf("%w\nRun the same command again to resume; it executes nothing twice", err))
	if client.GetCode(err) == client.CodeOutcomeUnknown {
		return exitError{err, exitOutcomeUnknown}
	}
	return err
}

func parseLineWithID(line []byte) (client.CommandID, []byte, error) {
	var fields struct {
		CommandID client.CommandID `json:"command_id"`
		Request   jsontext.Value   `json:"request"`
	}
	err := json.Unmarshal(line, &fields, json.RejectUnknownMembers(true))
	if err == nil && (fields.CommandID.IsZero() || fields.Request == nil) {
		err = errors.New("a field is missing")
	}
	if err != nil {
		err = fmt.Errorf(`expected {"command_id": UUID, "request": {...}}: %w`, err)
	}
	return fields.CommandID, fields.Request, err
}
