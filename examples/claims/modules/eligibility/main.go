// Command eligibility is the eligibility package of the claims example, as a module that is deployed by itself.
package main

import (
	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/sdk"
)

func init() { sdk.Register(eligibility.NewModule()) }

func main() {}
