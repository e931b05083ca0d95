package ledger

import (
	"context"
	"errors"
	"regexp"
	"strings"

	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// obsoleteRecordPattern matches the records that earlier releases kept beside the ledger. Nothing reads them.
var obsoleteRecordPattern = regexp.MustCompile(`^ledger/(scopes|resolutions|pauses|versions)/`)

// IsUnreadableObsoleteRecord reports whether name is such a record that no current or retired key decrypts.
func (a *Archive) IsUnreadableObsoleteRecord(ctx context.Context, name string) bool {
	if !obsoleteRecordPattern.MatchString(name) || strings.HasSuffix(name, "/") {
		return false
	}
	_, err := a.store.Read(ctx, name)
	return blobstore.IsUndecryptable(err) && !errors.Is(err, blobstore.ErrRetiredKey)
}
