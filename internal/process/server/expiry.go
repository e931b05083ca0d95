package server

import (
	"bytes"
	"encoding/json"
	"net/http"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
)

const (
	maxExpirySettingBytes = 1 << 10
	maxRetentionSeconds   = 100 * 366 * 24 * 60 * 60
)

var expirySettingFields = []*wire.Field{
	{Number: 1, Name: "retention_seconds", Kind: wire.FieldKind_FIELD_KIND_INT, BitSize: 64},
	{Number: 2, Name: "max_floor", Kind: wire.FieldKind_FIELD_KIND_STRING, Optional: true},
}

func parseExpirySetting(module string, body []byte) (*wire.ExpirySetting, *problem) {
	var document client.ExpirySetting
	if _, err := schema.EncodeJSON(expirySettingFields, body); err != nil {
		return nil, newInvalidRequest("%v", err)
	}
	switch err := json.Unmarshal(bytes.TrimPrefix(body, []byte("\uFEFF")), &document); {
	case len(module) > schema.MaxNameBytes:
		return nil, newInvalidRequest("module has %d bytes, limit is %d", len(module), schema.MaxNameBytes)
	case err != nil:
		return nil, newInvalidRequest("field retention_seconds must be an integer, and max_floor an RFC 3339 time")
	case document.RetentionSeconds < 0 || document.RetentionSeconds > maxRetentionSeconds:
		return nil, newInvalidRequest("field retention_seconds: expected 0 to %d", int64(maxRetentionSeconds))
	case document.RetentionSeconds == 0:
		return &wire.ExpirySetting{Module: module}, nil
	case document.MaxFloor.Year() < 1900 || document.MaxFloor.Year() > 2200:
		return nil, newInvalidRequest("field max_floor: expected a time from 1900 to 2200, since retention_seconds is not 0")
	}
	return &wire.ExpirySetting{
		Module: module, RetentionNanos: document.RetentionSeconds * int64(time.Second), MaxFloorUnixNanos: document.MaxFloor.UnixNano(),
	}, nil
}

func (s *Server) postExpirySetting(w http.ResponseWriter, r *http.Request) (any, *problem) {
	body, failure := readBody(w, r, maxExpirySettingBytes)
	if failure != nil {
		return nil, failure
	}
	setting, failure := parseExpirySetting(r.PathValue("target_module"), body)
	if failure != nil {
		return nil, failure
	}
	describeAction(r, "retention %v, floor at most %s", time.Duration(setting.RetentionNanos), time.Unix(0, setting.MaxFloorUnixNanos).UTC().Format(time.RFC3339))
	input := parameters{request: r}
	operation := &wire.EffectOperation{OperationId: input.getIdempotencyKey(), Action: wire.EffectAction_EFFECT_ACTION_SET_EXPIRY, Expiry: setting}
	response, failure := s.executeOnPartition(&input, &wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: operation}})
	if failure != nil {
		return nil, failure
	}
	return formatResponse(w, response, []byte("{}")), nil
}

func convertExpiry(status *wire.ExpiryStatus) client.Expiry {
	return client.Expiry{
		Module: status.Module, RetentionSeconds: status.RetentionNanos / int64(time.Second), Floor: convertTime(status.FloorUnixNanos),
		UndatedTime: convertTime(status.UndatedUnixNanos), NextPass: convertTime(status.NextPassUnixNanos), PassCount: status.PassCount,
		ExpiredRowCount: status.ExpiredRowCount, ExpiredKeyCount: status.ExpiredKeyCount,
		KeptRowCount: status.KeptRowCount, FailedRowCount: status.FailedRowCount,
	}
}
