package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
)

func (f *fixture) submitAdministration(request *wire.AdministrationRequest) (result *wire.Response) {
	f.control.Handle(&wire.Request{Operation: &wire.Request_Administration{Administration: request}}, func(response *wire.Response) { result = response })
	f.scheduler.RunFor(time.Second)
	return result
}

func TestActionCursorReachesActionsThatAreStoredLate(t *testing.T) {
	f := newFixture(t)
	makeID := func(number byte) []byte { return append(make([]byte, 15), number) }
	recordActions := func(numbers ...byte) {
		for _, number := range numbers {
			record := &wire.AdministrationRequest_RecordAction{RecordAction: &wire.OperatorAction{Id: makeID(number)}}
			require.Equal(t, wire.Code_CODE_OK, f.submitAdministration(&wire.AdministrationRequest{Operation: record}).Code)
		}
	}
	listActions := func(afterID []byte) (numbers []byte) {
		list := &wire.AdministrationRequest_ListActions{ListActions: &wire.ListActionsRequest{AfterId: afterID, Limit: 100}}
		for _, action := range f.submitAdministration(&wire.AdministrationRequest{Operation: list}).GetOperatorActions().GetActions() {
			numbers = append(numbers, action.Id[15])
		}
		return numbers
	}

	recordActions(5, 4)
	f.submitAdministration(&wire.AdministrationRequest{Operation: &wire.AdministrationRequest_RaiseProtocolVersion{RaiseProtocolVersion: version.Third}})
	recordActions(9, 2, 5, 9)
	f.startLeader()
	recordActions(7)
	require.Equal(t, []byte{4, 5, 9, 2, 7}, listActions(nil))
	require.Equal(t, []byte{9, 2, 7}, listActions(makeID(5)))
	require.Equal(t, []byte{2, 7}, listActions(makeID(9)))
	require.Empty(t, listActions(makeID(7)))
}

func (f *fixture) ConfirmRead(done func(isConfirmed bool)) { done(true) }
