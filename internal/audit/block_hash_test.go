package audit_test

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/audit"
)

func TestDigesterEqualsSHA256ForEveryLength(t *testing.T) {
	field := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(field)
	var reused audit.Digester
	for _, length := range append(rand.New(rand.NewPCG(1, 1)).Perm(1100), len(field), 0) {
		expected := sha256.Sum256(append(binary.BigEndian.AppendUint32(nil, uint32(length)), field[:length]...))
		require.Equal(t, expected, reused.AddBytes(field[:length]).Sum(), "length %d", length)
		require.Equal(t, expected, new(audit.Digester).AddBytes(field[:length]).Sum(), "length %d", length)
	}
}
