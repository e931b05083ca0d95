package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMarkKeyDependsOnlyOnTheSubject(t *testing.T) {
	subject := &PaymentSubject{Module: "claims", Effect: "payout", Fields: []string{"member", "claim"}}
	lostKey := subject.MakeMarkKey([]byte(`{"claim":"A1","member":9007199254740993,"provider":"P"}`))
	for body, isSame := range map[string]bool{
		`{"provider":"Q", "member":9007199254740993, "claim":"\ufeffa1 "}`: true,
		`{"claim":"A2","member":9007199254740993,"provider":"P"}`:          false,
		`{"claim":"A1","member":9007199254740992,"provider":"P"}`:          false,
	} {
		require.Equal(t, isSame, subject.MakeMarkKey([]byte(body)) == lostKey, body)
	}
}
