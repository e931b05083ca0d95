// Package fairshare divides a node's budget, such as its memory for requests, among its callers.
//
// A caller's share is a multiple of what is still free, so it shrinks as others arrive, and some of the budget always remains for
// a caller that holds little. Fixed shares would need the number of callers, which an OIDC issuer does not bound. See journal/caller-shares.md.
package fairshare

import (
	"sync"
	"sync/atomic"
)

// Class decides how much of a budget a caller may hold.
type Class int

const (
	// ClassOperator may use the whole budget. An eighth is reserved for it.
	ClassOperator Class = iota
	// ClassService is a token without a tenant. It may hold four times what it leaves free.
	ClassService
	// ClassTenant may hold a third of what it leaves free, of the part of the budget that is open to tenants.
	ClassTenant
)

// Caller identifies the holder of a share.
type Caller struct {
	Class Class
	// Name is the tenant, or the hash of a token without one.
	Name string
}

// Budget counts the units, such as bytes or streams, that each caller holds. It is safe for concurrent use.
type Budget struct {
	tenantPercent              int64
	usedCount, tenantUsedCount atomic.Int64

	mutex    sync.Mutex
	accounts map[Caller]*Account
}

// NewBudget returns a Budget of which all tenants together may hold tenantPercent.
func NewBudget(tenantPercent int64) *Budget {
	return &Budget{tenantPercent: tenantPercent, accounts: map[Caller]*Account{}}
}

// GetUsedCount returns the units of all callers.
func (b *Budget) GetUsedCount() int64 { return b.usedCount.Load() }

// Account is one caller's part of a Budget.
type Account struct {
	budget    *Budget
	caller    Caller
	usedCount atomic.Int64
	// openCount belongs to budget.mutex.
	openCount int
}

// OpenAccount returns the account of caller. Each call needs one of Close.
func (b *Budget) OpenAccount(caller Caller) *Account {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	account := b.accounts[caller]
	if account == nil {
		account = &Account{budget: b, caller: caller}
		b.accounts[caller] = account
	}
	account.openCount++
	return account
}

// Close releases heldCount units, and reverses OpenAccount.
func (a *Account) Close(heldCount int64) {
	a.AddUnits(-heldCount)
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	if a.openCount--; a.openCount == 0 {
		delete(a.budget.accounts, a.caller)
	}
}

// GetUsedCount returns the units of this caller.
func (a *Account) GetUsedCount() int64 { return a.usedCount.Load() }

// AddUnits charges count, which may be negative, whatever the caller's share.
func (a *Account) AddUnits(count int64) {
	a.usedCount.Add(count)
	a.budget.usedCount.Add(count)
	if a.caller.Class == ClassTenant {
		a.budget.tenantUsedCount.Add(count)
	}
}

// IsWithinShare reports whether the caller holds at most its share of a budget of limit units.
func (a *Account) IsWithinShare(limit int64) bool { return a.admitsOwnCount(a.GetUsedCount(), limit) }

// IsWithinHardLimit allows twice the share, which still leaves a part of the budget to others. Operators may exceed limit by a quarter.
func (a *Account) IsWithinHardLimit(limit int64) bool {
	if a.caller.Class == ClassOperator {
		return a.IsWithinShare(limit * 5 / 4)
	}
	return a.admitsOwnCount(a.GetUsedCount()/2, limit)
}

func (a *Account) admitsOwnCount(ownCount, limit int64) bool {
	freeCount := limit - a.budget.usedCount.Load()
	switch a.caller.Class {
	case ClassOperator:
		return freeCount >= 0
	case ClassService:
		return ownCount <= 4*(freeCount-limit/8)
	default:
		return 3*ownCount <= min(freeCount-limit/8, limit*a.budget.tenantPercent/100-a.budget.tenantUsedCount.Load())
	}
}

// ReserveUnits charges count unless that exceeds the caller's share of a budget of limit units.
func (a *Account) ReserveUnits(count, limit int64) (isReserved bool) {
	a.AddUnits(count)
	if isReserved = a.IsWithinShare(limit); !isReserved {
		a.AddUnits(-count)
	}
	return isReserved
}

// ReserveSlot opens the account of caller with one unit, which Close(1) releases. It returns nil if that exceeds the caller's share.
func (b *Budget) ReserveSlot(caller Caller, limit int64) *Account {
	account := b.OpenAccount(caller)
	if !account.ReserveUnits(1, limit) {
		account.Close(0)
		return nil
	}
	return account
}
