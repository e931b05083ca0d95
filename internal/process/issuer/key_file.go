package issuer

// A node that restarts while the issuer is unreachable uses the keys of its last fetch, for the rest of their MaxKeyAge.

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
)

// keyFile is the content of Options.KeyFile.
type keyFile struct {
	Issuer string            `json:"issuer"`
	Expiry time.Time         `json:"expiry"`
	Keys   []json.RawMessage `json:"keys"`
}

func (v *Verifier) saveKeyFile(encodedKeys []json.RawMessage, expiry time.Time) {
	if v.options.KeyFile == "" {
		return
	}
	content, err := json.Marshal(keyFile{Issuer: v.options.Issuer, Expiry: expiry, Keys: encodedKeys})
	if err == nil {
		err = config.WriteFileAtomically(v.options.KeyFile, content)
	}
	if err != nil {
		// The previous file may have a key that the issuer has withdrawn.
		v.options.Logger.Error("cannot store the signing keys of the OIDC issuer", "error", errors.Join(err, os.Remove(v.options.KeyFile)))
	}
}

func (v *Verifier) loadKeyFile() {
	var stored keyFile
	content, err := os.ReadFile(v.options.KeyFile)
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		v.options.Logger.Error("cannot read the stored signing keys of the OIDC issuer", "error", err)
	// A later expiry was stamped by a clock that was ahead.
	case stored.Issuer == v.options.Issuer && stored.Expiry.Sub(v.options.GetTime()) <= MaxKeyAge+maxClockLead:
		keys, _ := parseKeys(stored.Keys) // The fetch has reported the error.
		v.replaceKeys(keys, stored.Expiry)
	}
}
