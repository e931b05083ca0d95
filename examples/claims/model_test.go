package main

import (
	"testing"

	"github.com/nivara-health/quorate/internal/verify/workload/modeltest"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

func TestRandomCommandsAgreeWithTheModel(t *testing.T) {
	modeltest.CompareWithModel(t, func(t *testing.T) modeltest.Modules {
		harness := sdktest.New(t, module)
		return modeltest.Modules{Claims: harness, Members: harness, Providers: harness}
	})
}
