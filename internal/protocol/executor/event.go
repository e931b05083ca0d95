package executor

import (
	"errors"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
)

// ParseEvent returns the idempotency key that the body of an event names, and the outcome that it states. No error quotes body.
func ParseEvent(gateway *config.Gateway, body []byte) (key string, announced wire.EffectOutcome, err error) {
	key = string(FindAnswerKey(body))
	if key == "" {
		return "", 0, errors.New("body is not one JSON object, without repeated names, that has an idempotency_key")
	}
	outcome := gateway.GetOutcome()
	if announced = parseAnswer(&outcome, body, key).statement.getOutcome(true); announced == wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED {
		return "", 0, fmt.Errorf("field %s is missing, or has no value of the gateway's outcome.accepted, applied, declined or returned", outcome.Field)
	}
	return key, announced, nil
}
