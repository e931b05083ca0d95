//go:build long

//ci:race

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// ledgerSource takes the name of its table, and further fields of its sdk.Module.
const ledgerSource = `package main

import (
	"time"

	"github.com/nivara-health/quorate/sdk"
)

type Request struct {
	ID     string "quorate:\"1,id\""
	Cursor []byte "quorate:\"2,cursor,optional\""
}

type Balance struct {
	sdk.UnknownFields
	Cents  int64  "quorate:\"1,cents\""
	Cursor string "quorate:\"2,cursor,optional\""
}

var (
	account  = sdk.NewEntityType("account")
	balances = sdk.NewRecord[Balance](account, %q)
)

func deposit(ctx *sdk.Context, request Request) (Balance, error) {
	balance, _ := balances.Get(ctx, request.ID)
	balance.Cents++
	balances.Put(ctx, request.ID, balance)
	balance.Cursor = string(request.Cursor)
	return balance, nil
}

func formatEpoch(*sdk.Context, Request) (Balance, error) {
	zone, err := time.LoadLocation("America/Chicago")
	if err != nil {
		return Balance{}, err
	}
	return Balance{Cursor: time.Unix(0, 0).In(zone).Format(time.RFC3339)}, nil
}

func init() {
	sdk.Register(&sdk.Module{Name: "ledger", EntityTypes: []*sdk.EntityType{account}, %s Handlers: []sdk.Handler{
		sdk.Command("deposit", deposit, account.Declare("{id}")), sdk.Query("epoch", formatEpoch, account.Declare("{id}")),
	}})
}

func main() {}
`

func createLedgerProject(t *testing.T, tableName, moduleFields string) string {
	project := filepath.Join(t.TempDir(), "ledger")
	runCommand(t, 0, "module", "new", project)
	require.NoError(t, os.Remove(filepath.Join(project, "main_test.go")))
	source := fmt.Appendf(nil, ledgerSource, tableName, moduleFields)
	require.NoError(t, os.WriteFile(filepath.Join(project, "main.go"), source, 0o600))
	return project
}

func TestModulesLoseNothingSilently(t *testing.T) {
	t.Parallel()
	project := createLedgerProject(t, "balances", "")
	cluster := createDevCluster(t, "--module", project, "--nodes", "3", "--partitions", "1")
	deposit := func(t *testing.T, exitCode int, request string) string {
		return cluster.runClientCommand(t, exitCode, "submit", "ledger", "deposit", request).stdout
	}
	t.Run("time zone", func(t *testing.T) {
		output := cluster.runClientCommand(t, 0, "query", "ledger", "epoch", `{"id": "a"}`).stdout
		require.Contains(t, output, "1969-12-31T18:00:00-06:00")
	})
	t.Run("binary cursor", func(t *testing.T) {
		output := deposit(t, 3, `{"id": "a", "cursor": "/w=="}`)
		require.Contains(t, output, "result: field cursor: string is not valid UTF-8")
		require.Contains(t, output, `"receipt"`)
		require.Contains(t, deposit(t, 0, `{"id": "a"}`), `{"cents":1}`, "the rejected deposit wrote nothing")
	})
	t.Run("renamed table", func(t *testing.T) {
		firstHash := regexp.MustCompile(`[0-9a-f]{64}`).FindString(cluster.runClientCommand(t, 0, "module", "list").stdout)
		require.Contains(t, deposit(t, 0, `{"id": "b"}`), `{"cents":1}`)
		refusal := cluster.runClientCommand(t, 1, "module", "deploy", createLedgerProject(t, "funds", "")).stderr
		require.Contains(t, refusal, `"table account/balances"`)
		require.Contains(t, deposit(t, 0, `{"id": "b"}`), `{"cents":2}`)

		dropping := createLedgerProject(t, "funds", `Dropped: []string{"table account/balances"},`)
		cluster.runClientCommand(t, 0, "module", "deploy", dropping)
		require.Contains(t, deposit(t, 0, `{"id": "b"}`), `{"cents":1}`)
		refusal = cluster.runClientCommand(t, 1, "module", "rollback", "ledger", firstHash).stderr
		require.Contains(t, refusal, `would hide the data under "table account/funds"`)
	})
}
