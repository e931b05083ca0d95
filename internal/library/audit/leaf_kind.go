package audit

import "strconv"

var kindNames = map[LeafKind]string{
	KindCommand: "command", KindDecision: "decision", KindParticipant: "participant", KindEffectResult: "effect_result",
	KindActivation: "activation", KindOperation: "operation", KindEpoch: "epoch", KindEffectResults: "effect_results",
	KindExpiry: "expiry",
}

// String returns the name of the kind, or its number if this build does not know it.
func (k LeafKind) String() string {
	if name, found := kindNames[k]; found {
		return name
	}
	return strconv.Itoa(int(k))
}
