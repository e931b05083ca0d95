package protocol

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
)

// HeaderRecoveryProof holds the result of ComputeRecoveryProof.
const HeaderRecoveryProof = "Quorate-Recovery-Proof"

// ComputeRecoveryProof shows that the holder of a token can read a node's config. It is useless with another token.
func ComputeRecoveryProof(clusterSecret, tokenHash []byte) string {
	mac := hmac.New(sha256.New, clusterSecret)
	mac.Write(append([]byte("force-recovery"), tokenHash...))
	return hex.EncodeToString(mac.Sum(nil))
}
