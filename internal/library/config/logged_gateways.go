package config

import (
	"encoding/json"
	"net/url"
	"strings"
)

// OmittedUserInfo replaces the user information of a logged URL. That includes the name, which can be an API key.
const OmittedUserInfo = "OMITTED-CREDENTIAL"

// loggedGateway is a Gateway without the parts of its URLs that can hold a secret.
type loggedGateway struct {
	Gateway
	SealedTargets []byte `json:"sealed_targets,omitempty"`
}

// EncodeGateways returns the JSON form in which a partition logs gateways for a restore.
func EncodeGateways(gateways []Gateway) []byte {
	var logged []loggedGateway
	if gateways != nil {
		logged = make([]loggedGateway, len(gateways))
	}
	for index, gateway := range gateways {
		gateway.LostScopes = nil // They describe history, not the gateway.
		for _, field := range gateway.listURLFields() {
			if prefix, userInfo, suffix := splitUserInfo(*field); userInfo != "" {
				*field = prefix + OmittedUserInfo + suffix
			}
		}
		gateway.omitTargets()
		logged[index] = loggedGateway{Gateway: gateway, SealedTargets: []byte(gateway.SealedTargets)}
	}
	encoded, _ := json.Marshal(logged) // No field can fail to encode.
	return encoded
}

// DecodeGateways reverses EncodeGateways. A URL gets the user information of the same field in originals if that has the same
// scheme and host, and otherwise keeps OmittedUserInfo. Its path and query come from originals, or need one of archiveKeys.
func DecodeGateways(encoded []byte, originals []Gateway, archiveKeys [][32]byte) (gateways []Gateway, err error) {
	var logged []loggedGateway
	err = json.Unmarshal(encoded, &logged)
	for _, gateway := range logged {
		gateway.restoreTargets(unsealTargets(gateway.SealedTargets, archiveKeys))
		for _, original := range originals {
			if gateway.restoreTargets(original.listTargets()); gateway.Name == original.Name {
				gateway.copyUserInfo(&original)
			}
		}
		gateways = append(gateways, gateway.Gateway)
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
