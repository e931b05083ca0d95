package requestfile_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzSendLines(f *testing.F) {
	f.Add("{1}\n\n {2}")
	f.Add("\xff\xfe{\x00}\x00\n\x00")
	f.Fuzz(func(t *testing.T, text string) {
		answers, err := collectAnswers(t.Context(), strings.NewReader(text), 2, echoLine)
		require.NoError(t, err)
		require.LessOrEqual(t, len(answers), strings.Count(text, "\n")+1)
		if strings.HasPrefix(text, "{") {
			saved, err := collectAnswers(t.Context(), strings.NewReader("\uFEFF"+strings.ReplaceAll(text, "\n", "\r\n")), 2, echoLine)
			require.NoError(t, err)
			require.Equal(t, answers, saved)
		}
	})
}
