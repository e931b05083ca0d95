package daemon

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyRangesInUseAreCollapsed(t *testing.T) {
	mapping, err := unix.Mmap(-1, 0, 4*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	_ = unix.Madvise(mapping, unix.MADV_NOHUGEPAGE) // Fails only without transparent huge pages.
	aligned := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePageBytes:]
	writeRange := func(index, byteCount int) uintptr {
		for offset := range byteCount {
			aligned[index*hugePageBytes+offset] = 1
		}
		return uintptr(unsafe.Pointer(&aligned[index*hugePageBytes]))
	}
	dense, sparse, excluded := writeRange(0, hugePageBytes/minResidentDivisor), writeRange(1, 1), writeRange(2, hugePageBytes)

	addresses := listCollapsibleAddresses(addressRange{excluded, excluded + hugePageBytes})
	require.Contains(t, addresses, dense)
	require.NotContains(t, addresses, sparse)
	require.NotContains(t, addresses, excluded)
}
