package guest

import (
	"unicode/utf8"
)

// The sandbox cuts a longer code or message of a rejection, and replaces its invalid UTF-8.
const (
	maxCodeBytes    = 128
	maxMessageBytes = 4096

	truncationMarker = "..."
)

// makeRepresentable returns a rejection that reaches the client unchanged. Clients compare codes, so
// an invalid code is an error. A message is for people, so it shows its invalid bytes and its truncation.
func (r *Rejection) makeRepresentable() *Rejection {
	if len(r.Code) > maxCodeBytes || !utf8.ValidString(r.Code) {
		return &Rejection{CodeHandlerError, "the rejection's code is invalid, expected at most 128 bytes of UTF-8"}
	}
	return &Rejection{r.Code, truncateText(r.Message, maxMessageBytes)}
}

// truncateText returns at most maxBytes of UTF-8. It writes an invalid byte as \xNN, and marks a truncation.
func truncateText(text string, maxBytes int) string {
	if len(text) <= maxBytes && utf8.ValidString(text) {
		return text
	}
	const hexDigits = "0123456789abcdef"
	var escaped []byte
	for markerOffset := 0; text != ""; {
		character, size := utf8.DecodeRuneInString(text)
		if character == utf8.RuneError && size == 1 {
			escaped = append(escaped, '\\', 'x', hexDigits[text[0]>>4], hexDigits[text[0]&0xf])
		} else {
			escaped = append(escaped, text[:size]...)
		}
		if text = text[size:]; len(escaped) > maxBytes {
			return string(escaped[:markerOffset]) + truncationMarker
		}
		if len(escaped)+len(truncationMarker) <= maxBytes {
			markerOffset = len(escaped)
		}
	}
	return string(escaped)
}
