package main

import (
	"testing"

	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/internal/verify/workload/modeltest"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

func TestRandomCommandsAgreeWithTheModel(t *testing.T) {
	modeltest.CompareWithModel(t, func(t *testing.T) modeltest.Modules {
		claims, members, providers := sdktest.New(t, module), sdktest.New(t, eligibility.NewModule()), sdktest.New(t, payout.NewModule())
		sdktest.Link(claims, members, providers)
		return modeltest.Modules{Claims: claims, Members: members, Providers: providers}
	})
}
