package tracing

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"

	sdktrace "go.opentelemetry.io/otel/sdk/trace"
)

// findEndpoint returns the collector's URL from OpenTelemetry's standard variables, or "" if tracing is off.
// The library would replace a missing or malformed one with localhost. No error quotes a URL, which may hold a credential.
func findEndpoint(getVariable func(name string) string) (string, error) {
	if strings.EqualFold(getVariable("OTEL_SDK_DISABLED"), "true") || getVariable("OTEL_TRACES_EXPORTER") == "none" {
		return "", nil
	}
	findSetting := func(suffix string) (name, value string) {
		if name = "OTEL_EXPORTER_OTLP_TRACES_" + suffix; getVariable(name) == "" {
			name = "OTEL_EXPORTER_OTLP_" + suffix
		}
		return name, strings.TrimSpace(getVariable(name))
	}
	name, endpoint := findSetting("ENDPOINT")
	if endpoint == "" {
		return "", nil
	}
	if name, protocol := findSetting("PROTOCOL"); protocol != "" && protocol != "http/protobuf" {
		return "", fmt.Errorf("%s is %q, expected http/protobuf", name, protocol)
	}
	if err := validateVariables(getVariable); err != nil {
		return "", err
	}
	parsed, err := url.Parse(endpoint)
	if err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return "", errors.New(name + " is not an http or https URL with a host")
	}
	if name == "OTEL_EXPORTER_OTLP_ENDPOINT" {
		parsed.Path = strings.TrimSuffix(parsed.Path, "/") + "/v1/traces"
	} else if parsed.Path == "" {
		parsed.Path = "/"
	}
	return parsed.String(), nil
}

// headerNamePattern is a token of RFC 9110.
var headerNamePattern = regexp.MustCompile("^[0-9A-Za-z!#$%&'*+.^_`|~-]+$")

// validateVariables refuses the malformed values that the library would print to standard error, with any credential in them.
// It reads the general variables too where a specific one overrides them.
func validateVariables(getVariable func(name string) string) error {
	for _, prefix := range []string{"OTEL_EXPORTER_OTLP_", "OTEL_EXPORTER_OTLP_TRACES_"} {
		if _, err := url.Parse(strings.TrimSpace(getVariable(prefix + "ENDPOINT"))); err != nil {
			return errors.New(prefix + "ENDPOINT is not an http or https URL with a host")
		}
		for index, header := range strings.Split(getVariable(prefix+"HEADERS"), ",") {
			name, value, hasValue := strings.Cut(strings.TrimSpace(header), "=")
			_, err := url.PathUnescape(value)
			if (name != "" || hasValue) && (!hasValue || err != nil || !headerNamePattern.MatchString(strings.TrimSpace(name))) {
				return fmt.Errorf("entry %d of %sHEADERS is not NAME=VALUE with a percent-encoded value", index+1, prefix)
			}
		}
	}
	return nil
}

// countingExporter logs only the first of consecutive failures. The SDK would print each to standard error.
type countingExporter struct {
	sdktrace.SpanExporter
	logger        *slog.Logger
	exportedCount atomic.Uint64
	hasFailed     atomic.Bool
}

// ExportSpans implements sdktrace.SpanExporter.
func (e *countingExporter) ExportSpans(ctx context.Context, spans []sdktrace.ReadOnlySpan) error {
	err := e.SpanExporter.ExportSpans(ctx, spans)
	if hadFailed := e.hasFailed.Swap(err != nil); err == nil {
		e.exportedCount.Add(uint64(len(spans)))
	} else if !hadFailed {
		e.logger.Warn("cannot export spans; they are dropped until the collector accepts them", "error", err)
	}
	return nil
}
