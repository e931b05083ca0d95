package policy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// The texts are those that 9722a29 stores.
func TestStoredTextOfProtocol3IsPinned(t *testing.T) {
	const (
		sameSubject = "a lost payment under another key or gateway paid for the same; see 'quorate effects lost --all'"
		resolved    = "an operator has resolved it in lost history; repeat that decision"
	)
	for text, expected := range map[string]ReasonSet{
		sameSubject: NewReasonSet(1), resolved: NewReasonSet(3), sameSubject + "; " + resolved: NewReasonSet(1, 3),

		"lost history has paid its key with another body, so it is not that payment; see 'quorate effects lost --all'": NewReasonSet(2),

		"a statement lists it as paid, but the gateway has not confirmed that; resolve it as applied": NewReasonSet(4),

		"lost history may have settled it: the archive has no record of that period, " +
			"or another gateway's held intents were declined": NewReasonSet(5),
		"a lost payment may have replaced it; see 'quorate effects lost --all'": NewReasonSet(6),
	} {
		reasons, detail := ParseLegacyText(text)
		require.Equal(t, expected, reasons, text)
		require.Empty(t, detail)
		require.Equal(t, text, expected.FormatLegacyText(""))
	}
	reasons, detail := ParseLegacyText("the gateway refused the request with status 422")
	require.Equal(t, NewReasonSet(wire.ReviewReason_REVIEW_REASON_REQUEST_REFUSED), reasons)
	require.Equal(t, "status 422", detail)
}

func TestLegacyTextOfEverySetIsParsedAgain(t *testing.T) {
	var all ReasonSet
	for number := range wire.ReviewReason_name {
		if reason := NewReasonSet(wire.ReviewReason(number)); number != 0 {
			require.NotEmpty(t, reason.Describe(""), "reason %d has no sentence", number)
			all |= reason
		}
	}
	for set := all; set != 0; set = (set - 1) & all {
		reasons, detail := ParseLegacyText(set.FormatLegacyText("status 500"))
		require.Equal(t, set.SelectLegacyReasons(), reasons)
		require.Equal(t, "status 500", detail)
	}
}
