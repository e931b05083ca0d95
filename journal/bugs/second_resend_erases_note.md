# A second resend without a note erases the first note (open)

`second_resend_erases_note`. **Found by** a model tester, in a browser.

**How it showed.** In the console, "Send again" with an empty note removed the note of an earlier resend.

**Cause.** `Table.ResetForResend` stores every note, also an empty one.

**Fix, not tried.** Keep the stored note. That changes what an entry does, so it needs a rule of a protocol version.

**Test.** `TestResendWithoutANoteKeepsTheEarlierOne` in `internal/core` is the expected failure.
