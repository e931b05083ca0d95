# A line of another tenant stopped `submit --file` for good

`forbidden_line_blocks_file`. **Found by** a model tester.

**How it showed.** No run passed the line, and later lines that had run got no result.

**Cause.** Every `forbidden` was taken for a refusal of the token.

**Fix.** The refusal of a tenant field is final for its line, as an invalid line is. If an earlier run has sent the line, it may have had another token, so the answer is `too_old` and says that it may have run. A file that is submitted with the wrong tenant's token fails line by line.

**Test.** `TestLineOfAnotherTenantFailsAlone` in `internal/command/requestfile`.
