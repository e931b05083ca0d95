package config

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"net/url"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/library/version"
)

// OmittedUserInfo replaces the user information of a logged URL. That includes the name, which can be an API key.
const OmittedUserInfo = "OMITTED-CREDENTIAL"

// OmittedTargetPrefix and a fingerprint replace the path and query of a logged URL, which can hold a secret too.
const OmittedTargetPrefix = "/OMITTED-PATH-"

// EncodeGateways returns the JSON form in which a partition logs gateways for a restore.
func EncodeGateways(gateways []Gateway, protocolVersion uint32) []byte {
	gateways = slices.Clone(gateways)
	for index := range gateways {
		gateways[index].FirstProtocolScope, gateways[index].LostScopes = 0, nil // They describe history, not the gateway.
		for _, field := range gateways[index].listURLFields() {
			if prefix, userInfo, suffix := splitUserInfo(*field); userInfo != "" {
				*field = prefix + OmittedUserInfo + suffix
			}
			if authority, target := splitTarget(*field); target != "" && version.OmittedGatewayTargets.AppliesAt(protocolVersion) {
				*field = authority + formatOmittedTarget(target)
			}
		}
	}
	encoded, _ := json.Marshal(gateways) // No field can fail to encode.
	return encoded
}

// DecodeGateways reverses EncodeGateways. A URL gets the user information of the same field in originals
// if that has the same scheme and host, and otherwise keeps OmittedUserInfo. It gets the path and query of any URL in originals with their fingerprint.
func DecodeGateways(encoded []byte, originals []Gateway) (gateways []Gateway, err error) {
	err = json.Unmarshal(encoded, &gateways)
	for _, original := range originals {
		for index := range gateways {
			gateways[index].copyTargets(&original)
		}
		if index := slices.IndexFunc(gateways, func(gateway Gateway) bool { return gateway.Name == original.Name }); index >= 0 {
			gateways[index].copyUserInfo(&original)
		}
	}
	return gateways, err
}

func (g *Gateway) copyUserInfo(original *Gateway) {
	for index, field := range g.listURLFields() {
		originalURL := *original.listURLFields()[index]
		prefix, userInfo, suffix := splitUserInfo(*field)
		_, originalUserInfo, _ := splitUserInfo(originalURL)
		if userInfo == OmittedUserInfo && originalUserInfo != "" && getOrigin(*field) == getOrigin(originalURL) {
			*field = prefix + originalUserInfo + suffix
		}
	}
}

func (g *Gateway) copyTargets(original *Gateway) {
	for _, originalURL := range original.listURLFields() {
		_, originalTarget := splitTarget(*originalURL)
		for _, field := range g.listURLFields() {
			if authority, target := splitTarget(*field); target == formatOmittedTarget(originalTarget) {
				*field = authority + originalTarget
			}
		}
	}
}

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

func (g *Gateway) listURLFields() []*string {
	return []*string{&g.URL, &g.BulkURL, &g.LookupURL, &g.ListURL, &g.ScopeURLs[0], &g.ScopeURLs[1], &g.ScopeURLs[2]}
}

// splitUserInfo returns empty strings if rawURL has no user information. It keeps the spelling, on which a key scope depends.
func splitUserInfo(rawURL string) (prefix, userInfo, suffix string) {
	_, rest, _ := strings.Cut(rawURL, "://")
	end := strings.LastIndexByte(rest[:strings.IndexAny(rest+"/", "/?#")], '@')
	if end < 0 {
		return "", "", ""
	}
	return strings.TrimSuffix(rawURL, rest), rest[:end], rest[end:]
}

func getOrigin(rawURL string) string {
	parsed, err := url.Parse(rawURL)
	if err != nil {
		return rawURL
	}
	return parsed.Scheme + "://" + parsed.Host
}
