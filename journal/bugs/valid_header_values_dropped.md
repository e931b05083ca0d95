# Valid header values were dropped

`valid_header_values_dropped`. **Found by** a model tester.

**How it showed.** A `traceparent` of version 00 with a flag above 3 lost its trace. From reading: a bearer token after two spaces got 401.

**Cause.** OpenTelemetry refuses flags that the standard tells a receiver to ignore. The second was our own parser.

**Fix.** The unknown flags are cleared before the library reads the value, and the spaces are skipped.

**Test.** `TestParseHeaderFollowsTheStandard` and `TestBearerTokenMayFollowSeveralSpaces`.
