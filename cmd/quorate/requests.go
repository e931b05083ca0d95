package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/requestfile"
)

// requestFlags are what submit and query share.
type requestFlags struct {
	Module       string `arg:"" help:"Module, such as claims."`
	Handler      string `arg:"" help:"Handler, such as submit_claim or get_ledger."`
	Request      string `arg:"" optional:"" help:"The request, as JSON."`
	File         string `short:"f" placeholder:"FILE" help:"JSON Lines file with one request a line; - is standard input."`
	Concurrency  int    `default:"256" help:"Lines in flight. They may run in any order; 1 keeps the order of the file."`
	SessionToken string `placeholder:"TOKEN" help:"The session_token of an earlier answer."`
	clientFlags
}

// requestSender sends one request of submit or query.
type requestSender func(clusterClient *client.Client, session *client.Session, request []byte, done func(*client.Result, error))

// errorDocument is printed for a request that has no result.
type errorDocument struct {
	Line  int `json:"line,omitempty"`
	Error struct {
		Code      client.Code      `json:"code"`
		Message   string           `json:"message"`
		CommandID client.CommandID `json:"command_id,omitzero"`
	} `json:"error"`
}

// answerPrinter prints answers as JSON Lines, and counts them.
type answerPrinter struct {
	acceptedCount, rejectedCount, failedCount, unknownCount int
}

func (f *requestFlags) sendRequests(ctx context.Context, send requestSender) error {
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
		sendLine := func(line []byte, done func(*client.Result, error)) { send(clusterClient, session, line, done) }
		if f.File == "" {
			return sendOneRequest([]byte(f.Request), sendLine)
		}
		return f.sendFile(ctx, sendLine)
	})
}

func sendOneRequest(request []byte, send requestfile.SendFunc) error {
	answers := make(chan requestfile.Answer, 1)
	send(request, func(result *client.Result, err error) { answers <- requestfile.Answer{Result: result, Err: err} })
	answer, printer := <-answers, &answerPrinter{}
	if err := printer.printAnswer(answer); err != nil {
		return err
	}
	clientError, _ := errors.AsType[*client.Error](answer.Err)
	switch {
	case printer.unknownCount > 0:
		return printer.addExitCode(fmt.Errorf("%w; retry with --id %s", answer.Err, clientError.CommandID))
	case printer.rejectedCount > 0:
		return printer.addExitCode(fmt.Errorf("the handler rejected the request with %s", answer.Result.Rejection.Code))
	}
	return answer.Err
}

func (f *requestFlags) sendFile(ctx context.Context, send requestfile.SendFunc) error {
	var input io.Reader = os.Stdin
	if f.File != "-" {
		file, err := os.Open(f.File)
		if err != nil {
			return fmt.Errorf("--file: %w", err)
		}
		defer file.Close()
		input = file
	}
	printer := &answerPrinter{}
	err := requestfile.SendLines(ctx, input, f.Concurrency, send, func(answer requestfile.Answer) error {
		if err := printer.printAnswer(answer); err != nil {
			return err
		}
		if code := client.GetCode(answer.Err); code == client.CodeNotFound || code == client.CodeUnauthenticated || code == client.CodeForbidden {
			return answer.Err // Every line would fail in the same way.
		}
		if answer.Err != nil {
			fmt.Fprintf(os.Stderr, "line %d: %v\n", answer.LineNumber, answer.Err)
		}
		return nil
	})
	summary := fmt.Sprintf("%d accepted, %d rejected, %d failed, %d with an unknown outcome",
		printer.acceptedCount, printer.rejectedCount, printer.failedCount, printer.unknownCount)
	if err != nil {
		printer.failedCount++
		return printer.addExitCode(fmt.Errorf("stopped after %s: %w", summary, err))
	}
	if printer.rejectedCount+printer.failedCount+printer.unknownCount > 0 {
		return printer.addExitCode(errors.New(summary))
	}
	fmt.Fprintln(os.Stderr, summary)
	return nil
}

func (p *answerPrinter) printAnswer(answer requestfile.Answer) error {
	if answer.Err != nil {
		return p.printError(answer)
	}
	document, err := answer.Result.MarshalJSON()
	if err != nil {
		return fmt.Errorf("decode the result of command %s, which is committed: %w", answer.Result.Receipt.CommandID, err)
	}
	if answer.Result.Rejection != nil {
		p.rejectedCount++
	} else {
		p.acceptedCount++
	}
	if answer.LineNumber > 0 {
		document = fmt.Appendf(nil, `{"line":%d,%s`, answer.LineNumber, document[len("{"):])
	}
	_, err = os.Stdout.Write(append(document, '\n'))
	return err
}

func (p *answerPrinter) printError(answer requestfile.Answer) error {
	document := errorDocument{Line: answer.LineNumber}
	document.Error.Code, document.Error.Message = client.CodeInvalidRequest, answer.Err.Error()
	if clientError, found := errors.AsType[*client.Error](answer.Err); found {
		document.Error.Code, document.Error.Message, document.Error.CommandID = clientError.Code, clientError.Message, clientError.CommandID
	}
	if document.Error.Code == client.CodeOutcomeUnknown {
		p.unknownCount++
	} else {
		p.failedCount++
	}
	return printJSON(document)
}

// addExitCode selects the exit code of the worst answer.
func (p *answerPrinter) addExitCode(err error) error {
	switch {
	case p.unknownCount > 0:
		return exitError{err, exitOutcomeUnknown}
	case p.failedCount > 0:
		return err
	}
	return exitError{err, exitRejected}
}
