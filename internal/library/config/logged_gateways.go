package config

import (
	"encoding/json"
	"slices"
)

// EncodeGateways returns the JSON form in which a partition logs gateways for a restore.
func EncodeGateways(gateways []Gateway) []byte {
	gateways = slices.Clone(gateways)
	for index := range gateways {
		gateways[index].FirstProtocolScope, gateways[index].LostScopes = 0, nil // They describe history, not the gateway.
	}
	encoded, _ := json.Marshal(gateways) // No field can fail to encode.
	return encoded
}

// DecodeGateways reverses EncodeGateways.
func DecodeGateways(encoded []byte) (gateways []Gateway, err error) {
	err = json.Unmarshal(encoded, &gateways)
	return gateways, err
}
