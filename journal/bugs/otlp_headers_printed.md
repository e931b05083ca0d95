# A malformed collector header was printed with its secret

`otlp_headers_printed`. **Found by** a model tester.

**How it showed.** `OTEL_EXPORTER_OTLP_HEADERS` with `:` for `=` appeared on standard error.

**Cause.** The library logs each value that it cannot parse, also an endpoint that a specific variable overrides.

**Fix.** The node validates those variables first, names only the entry's number, and does not start.

**Test.** `TestOnlyAValidVariableNamesACollector` in `internal/process/tracing`.
