# A second resend without a note erases the first note

`second_resend_erases_note`. **Found by** a model tester, in a browser.

**How it showed.** In the console, "Send again" with an empty note removed the note of an earlier resend.

**Cause.** `Table.ResetForResend` stores every note, also an empty one.

**Fix.** From protocol 5 (`version.KeptResendNotes`), an empty note keeps the stored one.

**Test.** `TestResendWithoutANoteKeepsTheEarlierOne` in `internal/core`.
