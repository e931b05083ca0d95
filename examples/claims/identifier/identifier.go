// Package identifier validates IDs and codes.
package identifier

import "github.com/nivara-health/quorate/sdk"

// IsValid reports whether text is not empty, and is printable ASCII without spaces.
func IsValid(text string) bool {
	for index := range len(text) {
		if text[index] <= ' ' || text[index] > '~' {
			return false
		}
	}
	return text != ""
}

// Validate rejects an invalid ID. It precedes the creation of every member, provider and claim.
func Validate(fieldName, id string) error {
	if IsValid(id) {
		return nil
	}
	return sdk.Reject("invalid_claim", fieldName+" must be printable ASCII without spaces")
}

// RejectMissing returns the rejection for an ID that names no row: missingErr, unless the ID is invalid.
// A handler that looks up first and validates here still reaches rows that were stored under an invalid ID.
func RejectMissing(fieldName, id string, missingErr error) error {
	if err := Validate(fieldName, id); err != nil {
		return err
	}
	return missingErr
}

// IsPaddingByte reports whether character occurs in the UTF-8 form of a character that TrimPadding removes.
func IsPaddingByte(character byte) bool {
	switch character {
	case 0x7f, 0xc2, 0xa0, 0xe2, 0x80, 0x8b, 0xef, 0xbb, 0xbf:
		return true
	}
	return character <= ' '
}

// TrimPadding removes ASCII spaces and control characters, no-break and zero-width
// spaces, and byte-order marks from both ends of id.
func TrimPadding(id string) string {
	start, end := len(id), 0
	for index, character := range id {
		isPadding := character <= ' ' || character == 0x7f || character == 0xa0 || character == 0x200b || character == 0xfeff
		if !isPadding {
			start, end = min(start, index), index+len(string(character))
		}
	}
	return id[min(start, end):min(end, len(id))]
}
