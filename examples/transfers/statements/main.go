// Command statements is an example Quorate module that receives sends. It
// shares no code with the module transfers, and is deployed by itself.
package main

import (
	"strconv"

	"github.com/nivara-health/quorate/sdk"
)

// bankID names the one entity with the totals of all accounts.
const bankID = "bank"

var (
	statementEntity = sdk.NewEntityType("statement")
	statementTotals = sdk.NewRecord[Totals](statementEntity, "totals")
	lines           = sdk.NewTable[Line](statementEntity, "lines")
	statement       = statementEntity.Declare("{account_id}", statementTotals.Declare())

	bankEntity = sdk.NewEntityType("statement_bank")
	bankTotals = sdk.NewRecord[Totals](bankEntity, "totals")
	bank       = bankEntity.Declare(bankID, bankTotals.Declare())
)

var module = &sdk.Module{
	Name:        "statements",
	EntityTypes: []*sdk.EntityType{statementEntity, bankEntity},
	Handlers: []sdk.Handler{
		// Every entry changes the bank's totals, so that entity comes last.
		sdk.Command("record_entry", RecordEntry, statement, bank).HideFromClients(),
		sdk.Query("get_statement", GetStatement, statement),
		sdk.Query("get_totals", GetTotals, bank),
	},
}

func init() { sdk.Register(module) }

// main never runs: the sandbox calls the handlers.
func main() {}

// Totals sums entries.
type Totals struct {
	sdk.UnknownFields
	EntryCount   int64 `quorate:"1,entry_count"`
	BalanceCents int64 `quorate:"2,balance_cents"`
}

func (t Totals) addEntry(amountCents int64) Totals {
	t.EntryCount++
	t.BalanceCents += amountCents
	return t
}

// Line is one entry of a statement.
type Line struct {
	sdk.UnknownFields
	Sequence    int64  `quorate:"1,sequence"`
	Reference   string `quorate:"2,reference"`
	AmountCents int64  `quorate:"3,amount_cents"`
}

// Entry is the request of RecordEntry.
type Entry struct {
	AccountID   string `quorate:"1,account_id"`
	Sequence    int64  `quorate:"2,sequence"`
	Reference   string `quorate:"3,reference"`
	AmountCents int64  `quorate:"4,amount_cents"`
}

// RecordEntry adds to the totals without looking for a duplicate, because a send runs once.
func RecordEntry(ctx *sdk.Context, entry Entry) (sdk.Empty, error) {
	// The length prefix makes the keys sort like the numbers.
	digits := strconv.FormatInt(entry.Sequence, 10)
	key := string(rune('a'+len(digits))) + digits
	lines.Put(ctx, entry.AccountID, key, Line{Sequence: entry.Sequence, Reference: entry.Reference, AmountCents: entry.AmountCents})
	totals, _ := statementTotals.Get(ctx, entry.AccountID)
	statementTotals.Put(ctx, entry.AccountID, totals.addEntry(entry.AmountCents))
	totals, _ = bankTotals.Get(ctx, bankID)
	bankTotals.Put(ctx, bankID, totals.addEntry(entry.AmountCents))
	return sdk.Empty{}, nil
}

// StatementRequest is the request of GetStatement.
type StatementRequest struct {
	AccountID string `quorate:"1,account_id"`
	Cursor    string `quorate:"2,cursor,optional"`
}

// Statement is an account's totals and one page of its lines.
type Statement struct {
	Totals     Totals `quorate:"1,totals"`
	Lines      []Line `quorate:"2,lines"`
	NextCursor string `quorate:"3,next_cursor,optional"`
}

// GetStatement returns the entries that have arrived, in order of sequence.
func GetStatement(ctx *sdk.Context, request StatementRequest) (result Statement, err error) {
	result.Totals, _ = statementTotals.Get(ctx, request.AccountID)
	page := lines.Scan(ctx, request.AccountID, sdk.Range{Start: request.Cursor})
	for _, entry := range page.Entries {
		result.Lines = append(result.Lines, entry.Row)
	}
	result.NextCursor = page.NextStart
	return result, nil
}

// GetTotals returns the totals of all accounts.
func GetTotals(ctx *sdk.Context, _ sdk.Empty) (Totals, error) {
	totals, _ := bankTotals.Get(ctx, bankID)
	return totals, nil
}
