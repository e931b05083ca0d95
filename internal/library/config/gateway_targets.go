package config

// The target of a URL, its path and query, can hold a secret, but a restore needs the last one. The log is not encrypted
// on a node's disk, and is archived for good. It therefore has targets only under the archive's key, which can be replaced.

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"strings"
)

// OmittedTargetPrefix and a fingerprint replace the target of a logged URL.
const OmittedTargetPrefix = "/OMITTED-PATH-"

// splitTarget cuts rawURL before its path. It keeps the spelling, on which a key scope depends.
func splitTarget(rawURL string) (authority, target string) {
	_, rest, _ := strings.Cut(rawURL, "://")
	target = rest[strings.IndexAny(rest+"/", "/?#"):]
	return strings.TrimSuffix(rawURL, target), target
}

// formatOmittedTarget has only 32 bits of the hash, which tell a config's targets apart, and do not determine a secret that is longer.
func formatOmittedTarget(target string) string {
	hash := sha256.Sum256([]byte(target))
	return OmittedTargetPrefix + hex.EncodeToString(hash[:4])
}

func (g *Gateway) listTargets() (targets []string) {
	for _, field := range g.listURLFields() {
		if _, target := splitTarget(*field); target != "" {
			targets = append(targets, target)
		}
	}
	return targets
}

func (g *Gateway) omitTargets() {
	for _, field := range g.listURLFields() {
		if authority, target := splitTarget(*field); target != "" {
			*field = authority + formatOmittedTarget(target)
		}
	}
}

// restoreTargets reverses omitTargets for the URLs whose target is one of candidates.
func (g *Gateway) restoreTargets(candidates []string) {
	for _, candidate := range candidates {
		for _, field := range g.listURLFields() {
			if authority, target := splitTarget(*field); target == formatOmittedTarget(candidate) {
				*field = authority + candidate
			}
		}
	}
}

func computeMAC(key [32]byte, message string) []byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write([]byte(message))
	return mac.Sum(nil)
}

func newTargetCipher(archiveKey [32]byte) cipher.AEAD {
	block, _ := aes.NewCipher(computeMAC(archiveKey, "quorate gateway targets: key")) // Fails only for an invalid key size.
	aead, _ := cipher.NewGCM(block)                                                   // Fails only for an invalid block size.
	return aead
}

// SealTargets encrypts the targets of g for the log. Its nonce is derived from them, so that all leaders log equal gateways.
func (g *Gateway) SealTargets(archiveKey [32]byte) {
	aead := newTargetCipher(archiveKey)
	encoded, _ := json.Marshal(g.listTargets()) // Strings cannot fail to encode.
	nonce := computeMAC(archiveKey, "quorate gateway targets: nonce of "+string(encoded))[:aead.NonceSize()]
	g.SealedTargets = string(nonce) + string(aead.Seal(nil, nonce, encoded, nil))
}

// unsealTargets returns nil unless one of archiveKeys has sealed them.
func unsealTargets(sealed []byte, archiveKeys [][32]byte) (targets []string) {
	for _, key := range archiveKeys {
		if aead := newTargetCipher(key); len(sealed) >= aead.NonceSize() {
			encoded, err := aead.Open(nil, sealed[:aead.NonceSize()], sealed[aead.NonceSize():], nil)
			if err == nil && json.Unmarshal(encoded, &targets) == nil {
				return targets
			}
		}
	}
	return nil
}
