package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/requestfile"
)

// requestFlags are what submit and query share.
type requestFlags struct {
	Module       string `arg:"" help:"Module, such as claims."`
	Handler      string `arg:"" help:"Handler, such as submit_claim or get_ledger."`
	Request      string `arg:"" optional:"" help:"The request, as JSON."`
	File         string `short:"f" placeholder:"FILE" help:"JSON Lines file with one request a line; - is standard input."`
	Concurrency  int    `default:"1024" help:"Lines in flight. They may run in any order; 1 keeps the order of the file."`
	SessionToken string `placeholder:"TOKEN" help:"The session_token of an earlier answer."`
	Traceparent  string `placeholder:"HEADER" env:"TRACEPARENT" help:"A W3C traceparent, whose trace the requests continue. A malformed one is ignored."`
	clientFlags
}

// requestSender sends one request of submit or query.
type requestSender func(clusterClient *client.Client, session *client.Session, request []byte, done func(*client.Result, error))

// fileSender is requestfile.SendLines or requestfile.SendCommands.
type fileSender func(context.Context, io.Reader, int, requestfile.SendFunc, func(requestfile.Answer) error) error

// useSession calls action with a connected client, and the session of --session-token.
func (f *requestFlags) useSession(ctx context.Context, action func(*client.Client, *client.Session) error) error {
	if (f.Request == "") == (f.File == "") {
		return newUsageError("expected either a JSON request or --file")
	}
	session := &client.Session{}
	if f.SessionToken != "" {
		if err := session.MergeToken(f.SessionToken); err != nil {
			return newUsageError("--session-token: %v", err)
		}
	}
	return f.useClient(func(clusterClient *client.Client) error {
		if err := clusterClient.Connect(ctx); err != nil {
			return fmt.Errorf("connect to the cluster of %s: %w", f.Cluster, err)
		}
		return action(clusterClient, session)
	})
}

// sendRequests prints the answers on standard output.
func (f *requestFlags) sendRequests(ctx context.Context, sendLines fileSender, send requestSender) error {
	return f.useSession(ctx, func(clusterClient *client.Client, session *client.Session) error {
		sendLine := func(line []byte, done func(*client.Result, error)) { send(clusterClient, session, line, done) }
		if f.File == "" {
			return sendOneRequest([]byte(f.Request), sendLine)
		}
		return f.sendFile(ctx, sendLines, sendLine)
	})
}

func sendOneRequest(request []byte, send requestfile.SendFunc) error {
	answers := make(chan requestfile.Answer, 1)
	send(request, func(result *client.Result, err error) { answers <- requestfile.Answer{Result: result, Err: err} })
	answer, counts := <-answers, requestfile.Counts{}
	if err := printAnswer(answer, &counts); err != nil && counts.Unknown > 0 {
		return exitError{err, exitOutcomeUnknown}
	} else if err != nil {
		return err
	}
	switch {
	case counts.Unknown > 0:
		return exitError{fmt.Errorf("%w; retry with --id %s", answer.Err, answer.GetPossiblyExecutedID()), exitOutcomeUnknown}
	case counts.Rejected > 0:
		return exitError{fmt.Errorf("the handler rejected the request with %s", answer.Result.Rejection.Code), exitRejected}
	}
	return answer.Err
}

func (f *requestFlags) sendFile(ctx context.Context, sendLines fileSender, send requestfile.SendFunc) error {
	var input io.Reader = os.Stdin
	if f.File != "-" {
		file, err := os.Open(f.File)
		if err != nil {
			return fmt.Errorf("--file: %w", err)
		}
		defer file.Close()
		input = file
	}
	var counts requestfile.Counts
	err := sendLines(ctx, input, f.Concurrency, send, func(answer requestfile.Answer) error {
		if err := printAnswer(answer, &counts); err != nil {
			return err
		}
		if answer.AffectsAllLines() {
			return answer.Err
		}
		if answer.Err != nil {
			fmt.Fprintf(os.Stderr, "line %d: %v\n", answer.LineNumber, answer.Err)
		}
		return nil
	})
	return reportCounts(counts, err)
}

// printAnswer counts a command whose answer it cannot print as unknown: its caller must retry it with the same ID.
func printAnswer(answer requestfile.Answer, counts *requestfile.Counts) error {
	document, err := answer.FormatJSON()
	if err == nil {
		_, err = os.Stdout.Write(document)
	}
	if id := answer.GetPossiblyExecutedID(); err != nil && !id.IsZero() {
		counts.Unknown++
		fmt.Fprintf(os.Stderr, "line %d: the answer was not written, but the command may have run; retry with --id %s\n", max(answer.LineNumber, 1), id)
	} else {
		counts.AddAnswer(answer)
	}
	return err
}

// reportCounts prints the summary of a file, or returns it with the exit code of the worst answer.
func reportCounts(counts requestfile.Counts, stopErr error) error {
	summary := errors.New(counts.String())
	if stopErr != nil {
		summary = fmt.Errorf("stopped after %s: %w", counts, stopErr)
	}
	switch {
	case counts.Unknown > 0:
		return exitError{summary, exitOutcomeUnknown}
	case counts.Failed > 0 || stopErr != nil:
		return summary
	case counts.Rejected > 0:
		return exitError{summary, exitRejected}
	}
	fmt.Fprintln(os.Stderr, summary)
	return nil
}
