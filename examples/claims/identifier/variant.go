package identifier

import (
	"math"

	"github.com/nivara-health/quorate/sdk"
)

const (
	variantPageSize = 500
	caseBit         = 'a' - 'A'
)

// variantPattern describes the stored IDs that make a valid claim ID a duplicate:
// that ID in any letter case and, if allowsPadding is set, with any padding.
type variantPattern struct {
	upper, lower  string
	allowsPadding bool
}

// HasVariant reports whether a key of the entity's claims is keyPrefix and then a variant of claimID.
// Each further page starts where a variant may sort, so a run of other claims costs one page however long it is.
// The runtime's limit on reads bounds the loop, and exceeding it rejects the claim.
func HasVariant[Row any](
	ctx *sdk.Context, claims *sdk.Table[Row], entityID, keyPrefix, claimID string, allowsPadding bool,
) bool {
	return HasMatchingVariant(ctx, claims, entityID, keyPrefix, claimID, allowsPadding, func(*Row) bool { return true })
}

// HasMatchingVariant is HasVariant for the claims that isMatch accepts.
func HasMatchingVariant[Row any](
	ctx *sdk.Context, claims *sdk.Table[Row], entityID, keyPrefix, claimID string, allowsPadding bool, isMatch func(*Row) bool,
) bool {
	pattern := variantPattern{keyPrefix + convertCase(claimID, 'a'), keyPrefix + convertCase(claimID, 'A'), allowsPadding}
	bounds := sdk.Range{Limit: variantPageSize}
	if !allowsPadding {
		bounds.Start, bounds.End = pattern.upper, pattern.lower+"\x00"
	}
	for {
		page := claims.Scan(ctx, entityID, bounds)
		for index := range page.Entries {
			if pattern.matchesID(page.Entries[index].Key) && isMatch(&page.Entries[index].Row) {
				return true
			}
		}
		if page.NextStart == "" {
			return false
		}
		if bounds.Start = pattern.findNextStart(page.NextStart); bounds.Start == "" {
			return false
		}
	}
}

// convertCase changes the case of the 26 letters from firstLetter. It avoids the Unicode tables of package strings.
func convertCase(id string, firstLetter byte) string {
	converted := []byte(id)
	for index, character := range converted {
		if character-firstLetter < 26 {
			converted[index] ^= caseBit
		}
	}
	return string(converted)
}

func (p *variantPattern) matchesID(storedID string) bool {
	if p.allowsPadding {
		storedID = TrimPadding(storedID)
	}
	isMatch := len(storedID) == len(p.upper)
	for index := 0; isMatch && index < len(storedID); index++ {
		isMatch = p.matchesByte(index, storedID[index])
	}
	return isMatch
}

func (p *variantPattern) matchesByte(index int, character byte) bool {
	return index < len(p.upper) && (character == p.upper[index] || character == p.lower[index])
}

// consumeByte returns how many bytes of the ID a prefix has matched once character
// follows it, and whether a variant may begin so. matchedCount is that of the prefix.
func (p *variantPattern) consumeByte(matchedCount int, character byte) (int, bool) {
	if p.matchesByte(matchedCount, character) {
		return matchedCount + 1, true
	}
	isOutsideID := matchedCount == 0 || matchedCount == len(p.upper)
	return matchedCount, p.allowsPadding && isOutsideID && IsPaddingByte(character)
}

// findNextStart returns a key, not below key, such that no variant sorts between them. It returns "" if none follows key.
func (p *variantPattern) findNextStart(key string) string {
	// matchedCounts has an element for each prefix of key with which a variant may begin.
	matchedCounts := []int{0}
	for index := range len(key) {
		matchedCount, isPrefix := p.consumeByte(matchedCounts[index], key[index])
		if !isPrefix {
			break
		}
		matchedCounts = append(matchedCounts, matchedCount)
	}
	if len(matchedCounts) > len(key) {
		return p.completePrefix(key, matchedCounts[len(key)])
	}
	for index := len(matchedCounts) - 1; index >= 0; index-- {
		for character := key[index]; character < math.MaxUint8; {
			character++
			if matchedCount, isPrefix := p.consumeByte(matchedCounts[index], character); isPrefix {
				return p.completePrefix(key[:index]+string([]byte{character}), matchedCount)
			}
		}
	}
	return ""
}

// completePrefix adds the least form of the rest of the ID, unless further padding may follow prefix.
func (p *variantPattern) completePrefix(prefix string, matchedCount int) string {
	if matchedCount == 0 && p.allowsPadding {
		return prefix
	}
	return prefix + p.upper[matchedCount:]
}
