# `submit` executed three inputs that the API refuses

`clients/lenient_command_line_input`. Found by an independent model tester, on real processes.

## How it showed

The nil UUID as `--id` ran twice, a `--with-ids` line ran the last of two requests, and a lone UTF-16 surrogate was committed as U+FFFD.

## Cause

The nil UUID is the flag's zero value, `encoding/json` accepts repeated keys, and the decoder of x/text replaces silently.

## Fix

`--id` must be a UUIDv7, lines are parsed strictly, and a lone surrogate becomes invalid UTF-8, which fails its line.

## Cost

The keys `command_id` and `request` must be in lower case.

## Tests

`TestNilCommandIDIsAUsageError`, `TestLineWithARepeatedKeyIsRefused` and `TestLoneSurrogateIsNotReplaced`.
