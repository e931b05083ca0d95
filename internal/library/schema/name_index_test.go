package schema

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNameIndexFindsListedAndUnlistedNames(t *testing.T) {
	var index NameIndex[int]
	for count := range 2 * maxListedNameCount {
		require.Nil(t, index.GetValue(strconv.Itoa(count)))
		index.addValue(strconv.Itoa(count), &count)
		for number := range count + 1 {
			require.Equal(t, &number, index.GetValue(strconv.Itoa(number)))
		}
	}
}
