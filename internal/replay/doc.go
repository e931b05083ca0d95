// Package replay executes an archived ledger again, and compares the outcome with the record.
package replay
