package config

import (
	"encoding/json"
	"net/url"
	"slices"
	"strings"
)

// OmittedUserInfo replaces the user information of a logged URL. That includes the name, which can be an API key.
const OmittedUserInfo = "OMITTED-CREDENTIAL"

// EncodeGateways returns the JSON form in which a partition logs gateways for a restore.
func EncodeGateways(gateways []Gateway) []byte {
	gateways = slices.Clone(gateways)
	for index := range gateways {
		gateways[index].FirstProtocolScope, gateways[index].LostScopes = 0, nil // They describe history, not the gateway.
		for _, field := range gateways[index].listURLFields() {
			if prefix, userInfo, suffix := splitUserInfo(*field); userInfo != "" {
				*field = prefix + OmittedUserInfo + suffix
			}
		}
	}
	encoded, _ := json.Marshal(gateways) // No field can fail to encode.
	return encoded
}

// DecodeGateways reverses EncodeGateways. A URL gets the user information of the same field in originals
// if that has the same scheme and host, and otherwise keeps OmittedUserInfo.
func DecodeGateways(encoded []byte, originals []Gateway) (gateways []Gateway, err error) {
	err = json.Unmarshal(encoded, &gateways)
	for _, original := range originals {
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
