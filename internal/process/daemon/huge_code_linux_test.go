package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyReadOnlyMappingsOfTheExecutableGetHugePages(t *testing.T) {
	const mappings = `00400000-01df4000 r-xp 00000000 fe:00 11993601   /opt/my bin/quorate
01df4000-03a1d000 r--p 019f4000 fe:00 11993601   /opt/my bin/quorate
03a1d000-03b09000 rw-p 0361d000 fe:00 11993601   /opt/my bin/quorate
7f0000000000-7f0000200000 r-xp 00000000 00:00 0
7f0000200000-7f0000400000 r--p 00000000 fe:00 17 /var/opt/my bin/quorate
`
	expected := []addressRange{{0x400000, 0x1df4000}, {0x1df4000, 0x3a1d000}}
	require.Equal(t, expected, listReadOnlyMappings(mappings, "/opt/my bin/quorate"))
}
