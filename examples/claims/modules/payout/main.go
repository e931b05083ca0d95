// Command payout is the payout package of the claims example, as a module that is deployed by itself.
package main

import (
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
)

func init() { sdk.Register(payout.NewModule()) }

func main() {}
