package placement

import "strings"

// stripeMarker is the ASCII unit separator. Every release has refused it in an ID, as it is a control character.
const stripeMarker = "\x1f"

// AppendStripe appends the name of the stripe of the entity owner in unit. The stripe has the type of owner, and
// its ID can be longer than MaxEntityIDBytes. The name depends only on the root table, so a stripe needs no creation.
func (u *Units) AppendStripe(buffer []byte, owner string, unit Unit) []byte {
	ownerID := getID(owner)
	return append(append(append(buffer, owner[:len(owner)-len(ownerID)]...), u.stripePrefixes[unit]...), ownerID...)
}

// ParseStripe returns the ID of the owner of entity, and whether entity is a stripe. Any other entity is its own
// owner. Whatever must not depend on striping, such as the key of an effect, is computed from ownerID.
func ParseStripe(entity string) (ownerID string, isStripe bool) {
	id := getID(entity)
	groupEnd, subgroupEnd := findSlash(id, 0), len(getSubgroup(id))
	if subgroupEnd == len(id) || !strings.HasPrefix(id[groupEnd+1:], stripeMarker) {
		return id, false
	}
	return id[subgroupEnd+1:], true
}
