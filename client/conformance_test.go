package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
	"github.com/nivara-health/quorate/internal/verify/clienttest"
)

func TestTranscripts(t *testing.T) {
	cases, err := clienttest.StartCases("../clients/conformance/transcripts")
	require.NoError(t, err)
	// The cases mostly wait, so they need not share the limit of t.Parallel.
	var running sync.WaitGroup
	for _, scripted := range cases {
		running.Go(func() { t.Run(scripted.Name, func(t *testing.T) { playTranscript(t, scripted) }) })
	}
	running.Wait()
}

func playTranscript(t *testing.T, scripted *clienttest.Case) {
	defer scripted.Close()
	authorityPath := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(authorityPath, []byte(scripted.CertificateAuthority), 0o600))
	connection, err := client.New(client.Config{
		URLs: scripted.URLs, Token: "token", CertificateAuthorityFile: authorityPath, MaxInFlight: scripted.MaxInFlight,
		RequestTimeout:  time.Duration(scripted.TimeoutMillis) * time.Millisecond,
		OverloadTimeout: time.Duration(scripted.OverloadTimeoutMillis) * time.Millisecond,
	})
	require.NoError(t, err)
	defer connection.Close()
	for _, id := range scripted.BackgroundIDs {
		connection.SubmitAsync(t.Context(), client.Command{ID: id, Module: "claims", Name: "submit", Request: scripted.BackgroundRequest}, func(*client.Result, error) {})
	}
	select {
	case <-scripted.GetReady():
	case <-time.After(2 * time.Minute):
		t.Fatal("not every background call has made a retry")
	}

	var result *client.Result
	switch {
	case scripted.NeedsHTTP:
		err = connection.SendOperation(t.Context())
	case scripted.IsQuery:
		result, err = connection.Query(t.Context(), client.Query{Module: "claims", Name: "get", Request: scripted.Request})
	default:
		result, err = connection.Submit(t.Context(), client.Command{
			ID: scripted.CommandID, Module: "claims", Name: "submit", Request: scripted.Request, BatchPriority: scripted.IsBatch,
		})
	}
	var report clienttest.Report
	if failure, found := errors.AsType[*client.Error](err); found {
		report = clienttest.Report{Code: string(failure.Code), Message: failure.Message, CommandID: failure.CommandID.String()}
	} else if result != nil {
		report.CommandID = result.Receipt.CommandID.String()
	}
	require.Empty(t, scripted.ListViolations(report))
}

func TestWaitingBatchCommandsLeaveSlotsToOtherCommands(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	cluster.Nodes[0].Intercept(func(request *wire.Request, respond func(*wire.Response)) {
		if request.BatchPriority {
			respond(&wire.Response{Code: wire.Code_CODE_OVERLOADED, AtCapacity: true})
		} else {
			respond(&wire.Response{})
		}
	})
	connection := newClient(t, cluster, client.Config{MaxInFlight: 1, RequestTimeout: time.Hour})
	batch := sampleCommand
	batch.BatchPriority = true
	connection.SubmitAsync(t.Context(), batch, func(*client.Result, error) {})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := connection.Submit(ctx, sampleCommand)
	require.NoError(t, err)
}

func TestDerivedCommandIDsMatchTheVectors(t *testing.T) {
	content, err := os.ReadFile("../clients/conformance/derived-ids.json")
	require.NoError(t, err)
	var vectors []struct {
		Key, ID string
		Time    time.Time
	}
	require.NoError(t, json.Unmarshal(content, &vectors))
	require.NotEmpty(t, vectors)
	for _, vector := range vectors {
		id, err := client.DeriveCommandID(vector.Key, vector.Time)
		if vector.ID == "" {
			require.Error(t, err, vector)
		} else {
			require.Equal(t, vector.ID, id.String())
		}
	}
}

func TestUnusableSettingsAreRefusedBeforeAnyRequest(t *testing.T) {
	for expected, config := range map[string]client.Config{
		"a line break": {URLs: []string{"https://node.invalid"}, Token: "token\n"},
		"has port":     {URLs: []string{"https://node.invalid:71000"}, Token: "token"},
		"has a path":   {URLs: []string{"https://node.invalid/v1"}, Token: "token"},
	} {
		_, err := client.New(config)
		require.ErrorContains(t, err, expected)
	}
}
