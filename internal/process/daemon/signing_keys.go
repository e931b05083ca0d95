package daemon

// Only a majority of a membership's keys can certify its successor. A node therefore keeps the keys that its config
// had before, so that no order or speed of rotation loses that majority. They are stored under a key
// that is derived from cluster_secret: a copy of the data directory alone signs nothing.

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/library/audit"
)

const (
	signingKeysValueName = "signing-keys/1"
	// verifierKeyValueName holds the public part of the last start's key, which another cluster_secret can still read.
	// It begins with the hash of the stored keys, which an earlier release rewrites without it after a rollback.
	verifierKeyValueName = "verifier-key/1"
	// maxSigningKeyCount includes the current key.
	maxSigningKeyCount  = 8
	signingKeySeparator = "\x00"
)

const oldDiskRemedy = "; if the other nodes already serve with the new cluster_secret, do that for this node alone, or delete its data directory"

var errSecretAndKeyChanged = errors.New("signing_key and cluster_secret have both changed since the last start, so no previous key could certify the new one; " +
	"start all nodes with the new cluster_secret and their previous signing_key first, and then change the keys" + oldDiskRemedy)

var errSecretChangedInUpgrade = errors.New("cluster_secret has changed in the first start of this release, which would discard the previous signing keys; " +
	"start all nodes once with the previous cluster_secret, and then change it" + oldDiskRemedy)

// loadSigner returns the config's key with the previous ones, and stores it for later starts.
func (i *instance) loadSigner() (*audit.Signer, error) {
	stored, err := i.store.GetNodeValue(signingKeysValueName)
	if err != nil {
		return nil, fmt.Errorf("read the previous keys: %w", err)
	}
	verifierRecord, err := i.store.GetNodeValue(verifierKeyValueName)
	if err != nil {
		return nil, fmt.Errorf("read the last verifier key: %w", err)
	}
	lastVerifierKey, isCurrent := bytes.CutPrefix(verifierRecord, hashStoredKeys(stored))
	if !isCurrent {
		lastVerifierKey = nil
	}
	if err := checkUpgradedKeys(stored, lastVerifierKey, i.config.ClusterSecret); err != nil {
		return nil, err
	}
	signer, updated, err := addSigningKey(stored, i.config.SigningKey, i.config.ClusterSecret)
	if err != nil {
		return nil, err
	}
	if len(lastVerifierKey) > 0 && !slices.ContainsFunc(signer.ListKeys(), func(key *audit.Signer) bool { return key.GetVerifierKey() == string(lastVerifierKey) }) {
		return nil, errSecretAndKeyChanged
	}
	i.store.SetNodeValue(signingKeysValueName, updated, nil)
	i.store.SetNodeValue(verifierKeyValueName, append(hashStoredKeys(updated), signer.GetVerifierKey()...), nil)
	return signer, nil
}

func hashStoredKeys(stored []byte) []byte {
	hash := sha256.Sum256(stored)
	return hash[:]
}

// checkUpgradedKeys refuses another secret for the keys of a release that stored no verifier key, since signing_key may have changed too.
func checkUpgradedKeys(stored, lastVerifierKey, clusterSecret []byte) error {
	if len(stored) == 0 || len(lastVerifierKey) > 0 {
		return nil
	}
	sealer, err := newSigningKeyCipher(clusterSecret)
	if err != nil {
		return err
	}
	if _, err := sealer.Open(nil, nil, stored, nil); err != nil {
		return errSecretChangedInUpgrade
	}
	return nil
}

// addSigningKey puts privateKey first in the encrypted list stored. It drops a list of another clusterSecret.
func addSigningKey(stored []byte, privateKey string, clusterSecret []byte) (signer *audit.Signer, updated []byte, err error) {
	if signer, err = audit.NewSigner(privateKey); err != nil {
		return nil, nil, err
	}
	sealer, err := newSigningKeyCipher(clusterSecret)
	if err != nil {
		return nil, nil, err
	}
	plaintext, _ := sealer.Open(nil, nil, stored, nil)
	privateKeys := []string{privateKey}
	var previous []*audit.Signer
	for storedKey := range strings.SplitSeq(string(plaintext), signingKeySeparator) {
		if parsed, err := audit.NewSigner(storedKey); err == nil && !slices.Contains(privateKeys, storedKey) && len(privateKeys) < maxSigningKeyCount {
			privateKeys, previous = append(privateKeys, storedKey), append(previous, parsed)
		}
	}
	return signer.WithPreviousKeys(previous...), sealer.Seal(nil, nil, []byte(strings.Join(privateKeys, signingKeySeparator)), nil), nil
}

func newSigningKeyCipher(clusterSecret []byte) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, clusterSecret, nil, signingKeysValueName, sha256.Size)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
