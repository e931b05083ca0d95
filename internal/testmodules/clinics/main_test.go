package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

func TestHarnessAppliesTenantsAndRoles(t *testing.T) {
	h := sdktest.New(t, module)
	callHandler := func(name, clinicID string) string {
		_, err := sdktest.Call[visitLog](h, name, request{clinicID})
		return sdktest.GetRejectionCode(err)
	}
	require.Empty(t, callHandler("approve", "B"), "the first caller is an administrator")
	h.SetCaller(sdk.Caller{Subject: "alice", Tenant: "A", Roles: []string{"submit"}})
	require.Equal(t, []string{"", "forbidden", "forbidden", "forbidden"},
		[]string{callHandler("get_log", "A"), callHandler("get_log", "B"), callHandler("note", "A"), callHandler("approve", "A")})
	_, err := sdktest.Call[sdk.Empty](h, "request_approval", request{"A"})
	require.ErrorContains(t, err, "requires the role clinics:approver")

	// The caller exceeds the buffer of a native call.
	h.SetCaller(sdk.Caller{Subject: strings.Repeat("s", 255), Tenant: strings.Repeat("A", 255), Roles: []string{"clinics:approver"}})
	require.Equal(t, []string{"", "forbidden"}, []string{callHandler("approve", strings.Repeat("A", 255)), callHandler("approve", "B")})
}

func TestHarnessLetsSendsTimersAndCallbacksInheritTheCaller(t *testing.T) {
	h := sdktest.New(t, module)
	h.SetCaller(sdk.Caller{Subject: "alice", Tenant: "A", Roles: []string{"submit", "read"}})
	_, err := sdktest.Call[visitLog](h, "refer", referralRequest{request{"B"}, request{"A"}})
	require.Equal(t, "forbidden", sdktest.GetRejectionCode(err))
	_, err = sdktest.Call[visitLog](h, "refer", referralRequest{request{"A"}, request{"B"}})
	require.NoError(t, err)

	h.SetCaller(sdk.Caller{Subject: "service"})
	h.AdvanceTime(time.Second)
	require.Len(t, h.DeliverSends(), 2)
	require.NoError(t, h.Apply(h.GetPendingIntents()[0]))
	const alice = " alice A submit,read"
	for clinicID, expected := range map[string][]string{"A": {"refer" + alice, "note" + alice, "callback" + alice}, "B": {"note" + alice}} {
		log, err := sdktest.Call[visitLog](h, "get_log", request{clinicID})
		require.NoError(t, err)
		require.Equal(t, expected, log.Runs)
	}
}

func TestInvalidRequirementsAreRefused(t *testing.T) {
	for expected, handler := range map[string]sdk.Handler{
		"empty field":        newRecordingCommand("note").RequireTenant(""),
		"called twice":       newRecordingCommand("note").RequireTenant("clinic_id").RequireTenant("clinic_id"),
		"a callback can req": notices.Callback("record_notice", recordNotice).RequireRole("submit"),
	} {
		_, err := (&sdk.Module{Name: "clinics", EntityTypes: module.EntityTypes, Handlers: []sdk.Handler{handler}}).Compile()
		require.ErrorContains(t, err, expected)
	}
}
