// Package transferload generates requests for the modules of examples/transfers,
// and checks from their final state that every send and timer ran exactly once.
// It does no I/O, so the simulator and the checker share it.
package transferload

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// The directories of the two modules, from the repository's root, and their names.
const (
	TransfersDirectory  = "examples/transfers"
	StatementsDirectory = "examples/transfers/statements"
	TransfersModule     = "transfers"
	StatementsModule    = "statements"
)

const (
	// MaxHoldDuration is the longest time for which a timer is set.
	MaxHoldDuration = 2 * time.Second
	// openingCents exceeds what a run can spend, so no request lacks funds.
	openingCents    = 1 << 40
	maxAmountCents  = 10_000
	recentHoldCount = 4
)

// Request is a command or a query.
type Request struct {
	Module, Handler, JSON string
	// hold is the hold that the command places or ends, if any.
	hold *hold
}

type hold struct {
	// fields name the hold in a JSON object.
	fields string
	// acknowledgedStatus is the latest status that a receipt has shown, or empty.
	acknowledgedStatus string
}

// Load is one run. It is not safe for concurrent use.
type Load struct {
	// DiscardedEntryCount is the number of statement entries whose sends an operator has discarded.
	DiscardedEntryCount int64

	accountIDs    []string
	holds         []*hold
	transferCount int
}

// New returns a Load over the accounts with accountIDs.
func New(accountIDs []string) *Load { return &Load{accountIDs: accountIDs} }

func newRequest(handler string, target *hold, format string, arguments ...any) Request {
	return Request{TransfersModule, handler, "{" + fmt.Sprintf(format, arguments...) + "}", target}
}

// ListSetupCommands returns the commands that must succeed before the first DrawCommand.
func (l *Load) ListSetupCommands() (commands []Request) {
	for _, id := range l.accountIDs {
		commands = append(commands, newRequest("open_account", nil, `"account_id":%q,"amount_cents":%d`, id, int64(openingCents)))
	}
	return commands
}

// DrawCommand returns a transfer, a new hold, or the end of a hold that may be about to expire.
func (l *Load) DrawCommand(random *rand.Rand) Request {
	drawAccount := func() string { return l.accountIDs[random.IntN(len(l.accountIDs))] }
	switch choice := random.IntN(10); {
	case choice < 3:
		payments := make([]string, 1+random.IntN(3))
		for index := range payments {
			payments[index] = fmt.Sprintf(`{"payee_id":%q,"amount_cents":%d}`, drawAccount(), 1+random.IntN(maxAmountCents))
		}
		l.transferCount++
		return newRequest("transfer", nil, `"account_id":%q,"transfer_id":"T%d","payments":[%s]`, drawAccount(), l.transferCount, strings.Join(payments, ","))
	case choice < 7 || len(l.holds) == 0:
		placed := &hold{fields: fmt.Sprintf(`"account_id":%q,"hold_id":"H%d"`, drawAccount(), len(l.holds))}
		l.holds = append(l.holds, placed)
		durationMillis := 1 + random.Int64N(MaxHoldDuration.Milliseconds()>>random.IntN(6))
		return newRequest("place_hold", placed, `%s,"amount_cents":%d,"duration_ms":%d`, placed.fields, 1+random.IntN(maxAmountCents), durationMillis)
	default:
		ended := l.holds[len(l.holds)-1-random.IntN(min(len(l.holds), recentHoldCount))]
		if choice == 7 {
			return newRequest("release_hold", ended, "%s", ended.fields)
		}
		return newRequest("capture_hold", ended, `%s,"payee_id":%q`, ended.fields, drawAccount())
	}
}

// RecordReceipt checks the answer to command, which Verify then requires to have lasted.
func (l *Load) RecordReceipt(command Request, rejectionCode string) error {
	endStatus := map[string]string{"capture_hold": "captured", "release_hold": "released"}[command.Handler]
	switch {
	case endStatus != "" && (rejectionCode == "hold_ended" || rejectionCode == "unknown_hold"):
	case rejectionCode != "":
		return fmt.Errorf("%s %s was rejected with %s", command.Handler, command.JSON, rejectionCode)
	case endStatus != "":
		command.hold.acknowledgedStatus = endStatus
	case command.hold != nil && command.hold.acknowledgedStatus == "":
		command.hold.acknowledgedStatus = "held"
	}
	return nil
}

// ForgetReceipts tells Verify that acknowledged history may have been lost.
func (l *Load) ForgetReceipts() {
	for _, placed := range l.holds {
		placed.acknowledgedStatus = ""
	}
}

// QueryFunc runs a strong read. It returns the result as JSON, or nil for a rejection.
type QueryFunc func(Request) ([]byte, error)

func (query QueryFunc) decodeResult(module, handler, fields string, result any) error {
	text, err := query(Request{Module: module, Handler: handler, JSON: "{" + fields + "}"})
	if err != nil || text == nil {
		return err
	}
	return json.Unmarshal(text, result)
}

type totals struct {
	EntryCount   int64 `json:"entry_count"`
	BalanceCents int64 `json:"balance_cents"`
	HeldCents    int64 `json:"held_cents"`
}

// Verify requires that no command, send or timer is pending. executedCount is
// the number of sent commands that the partitions have run, rejected ones included.
func (l *Load) Verify(query QueryFunc, executedCount uint64) error {
	var sum, statementSum, bank totals
	for _, id := range l.accountIDs {
		var account totals
		var statement struct{ Totals totals }
		fields := fmt.Sprintf(`"account_id":%q`, id)
		if err := query.decodeResult(TransfersModule, "get_account", fields, &account); err != nil {
			return err
		}
		if err := query.decodeResult(StatementsModule, "get_statement", fields, &statement); err != nil {
			return err
		}
		if account != statement.Totals && (l.DiscardedEntryCount == 0 || statement.Totals.EntryCount >= account.EntryCount) {
			return fmt.Errorf("account %s is %+v, but its statement is %+v", id, account, statement.Totals)
		}
		sum.EntryCount, sum.BalanceCents = sum.EntryCount+account.EntryCount, sum.BalanceCents+account.BalanceCents
		statementSum.EntryCount += statement.Totals.EntryCount
		statementSum.BalanceCents += statement.Totals.BalanceCents
		statementSum.HeldCents += statement.Totals.HeldCents
		sum.HeldCents += account.HeldCents
	}
	if err := query.decodeResult(StatementsModule, "get_totals", "", &bank); err != nil {
		return err
	}
	expected := totals{EntryCount: bank.EntryCount + l.DiscardedEntryCount, BalanceCents: int64(len(l.accountIDs)) * openingCents}
	if sum != expected || statementSum != bank {
		return fmt.Errorf("the accounts sum to %+v, expected %+v, and the statements to %+v, expected the bank's %+v",
			sum, expected, statementSum, bank)
	}
	expiredCount, err := l.verifyHolds(query)
	if err == nil && executedCount != uint64(bank.EntryCount+expiredCount) {
		return fmt.Errorf("%d sent commands ran, expected %d entries and %d expiries", executedCount, bank.EntryCount, expiredCount)
	}
	return err
}

func (l *Load) verifyHolds(query QueryFunc) (expiredCount int64, err error) {
	for _, placed := range l.holds {
		var row struct {
			Status           string `json:"status"`
			ExpiryUnixMillis int64  `json:"expiry_unix_ms"`
			EndUnixMillis    int64  `json:"end_unix_ms"`
		}
		if err := query.decodeResult(TransfersModule, "get_hold", placed.fields, &row); err != nil {
			return 0, err
		}
		acknowledged := placed.acknowledgedStatus
		if row.Status == "held" || acknowledged == "held" && row.Status == "" || acknowledged != "held" && acknowledged != "" && row.Status != acknowledged {
			return 0, fmt.Errorf("hold {%s} has the final status %q, after a receipt for %q", placed.fields, row.Status, acknowledged)
		}
		if row.Status == "expired" {
			if expiredCount++; row.EndUnixMillis < row.ExpiryUnixMillis {
				return 0, fmt.Errorf("hold {%s} expired %d ms early", placed.fields, row.ExpiryUnixMillis-row.EndUnixMillis)
			}
		}
	}
	return expiredCount, nil
}
