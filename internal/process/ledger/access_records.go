package ledger

// The control group's log is not archived, so a backup has the tokens and the issuer of its own time. These records let a
// restore that keeps them omit what was withdrawn since. Like the votes beside them, they consist of their names.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
)

// maxParallelRecordCount bounds the records that are written at once.
const maxParallelRecordCount = 16

// AccessRecords are the sorted names, without their directory, of a cluster and its relatives by restores.
type AccessRecords []string

func getAccessPrefix(clusterID string) string {
	originalID, _ := config.SplitClusterID(clusterID)
	return FounderPrefix + originalID + ".access/"
}

// formatTokenPrefix hashes the hash again, because names are not encrypted. It is followed by the token's end in Unix nanoseconds, or 0.
func formatTokenPrefix(credential *wire.Credential) string {
	return fmt.Sprintf("token-%.16x-", sha256.Sum256(credential.TokenHash))
}

// issuerRecordPrefix is followed by a sequence number and formatIssuerSuffix.
const issuerRecordPrefix = "issuer-"

func formatIssuerSuffix(oidc config.OIDC) string {
	return fmt.Sprintf("-%.16x", sha256.Sum256(fmt.Appendf(nil, "%q %q", oidc.Issuer, oidc.Audience)))
}

// ReadAccessRecords returns those of the original of clusterID and its successors.
func (a *Archive) ReadAccessRecords(ctx context.Context, clusterID string) (AccessRecords, error) {
	names, err := a.store.ListDirectories(ctx, getAccessPrefix(clusterID))
	for index, name := range names {
		names[index] = path.Base(name)
	}
	return names, err
}

func (r AccessRecords) listWithPrefix(prefix string) []string {
	first, _ := slices.BinarySearch(r, prefix)
	end := first
	for end < len(r) && strings.HasPrefix(r[end], prefix) {
		end++
	}
	return r[first:end]
}

// RestrictCredential applies the recorded revocation and expiries to credential.
func (r AccessRecords) RestrictCredential(credential *wire.Credential) {
	prefix := formatTokenPrefix(credential)
	for _, name := range r.listWithPrefix(prefix) {
		switch endUnixNanos, err := strconv.ParseInt(name[len(prefix):], 10, 64); {
		case err != nil:
		case endUnixNanos == 0:
			credential.Revoked = true
		case credential.ExpiresUnixNanos == 0 || endUnixNanos < credential.ExpiresUnixNanos:
			credential.ExpiresUnixNanos = endUnixNanos
		}
	}
}

// IsIssuerReplaced reports whether the last recorded issuer and audience differ from those of oidc.
func (r AccessRecords) IsIssuerReplaced(oidc config.OIDC) bool {
	names := r.listWithPrefix(issuerRecordPrefix)
	return len(names) > 0 && !strings.HasSuffix(names[len(names)-1], formatIssuerSuffix(oidc))
}

// RecordAccess adds the revocations and expiries of credentials and, with recordsIssuer, the issuer of cluster.
func (a *Archive) RecordAccess(ctx context.Context, cluster *config.Cluster, credentials []*wire.Credential, recordsIssuer bool) error {
	records, err := a.ReadAccessRecords(ctx, cluster.ID)
	if err != nil {
		return err
	}
	var names []string
	for _, credential := range credentials {
		name := formatTokenPrefix(credential) + "0"
		if !credential.Revoked {
			name = formatTokenPrefix(credential) + strconv.FormatInt(credential.ExpiresUnixNanos, 10)
		}
		if _, isRecorded := slices.BinarySearch(records, name); !isRecorded && (credential.Revoked || credential.ExpiresUnixNanos != 0) {
			names = append(names, name)
		}
	}
	issuerCount := len(records.listWithPrefix(issuerRecordPrefix))
	if recordsIssuer && (records.IsIssuerReplaced(cluster.OIDC) || issuerCount == 0 && cluster.OIDC.Issuer != "") {
		names = append(names, fmt.Sprintf("%s%08d%s", issuerRecordPrefix, issuerCount, formatIssuerSuffix(cluster.OIDC)))
	}
	return a.store.RunTasks(ctx, len(names), maxParallelRecordCount, func(ctx context.Context, index int) error {
		return a.writeOwned(ctx, cluster, getAccessPrefix(cluster.ID)+names[index])
	})
}
