package schema

// maxListedNameCount bounds the linear search of a NameIndex.
const maxListedNameCount = 16

// NameIndex maps the names of a manifest to their declarations. A command makes many look-ups, each among a
// few names, where comparing lengths costs less than hashing. The zero NameIndex is empty.
type NameIndex[T any] struct {
	// listed has the first maxListedNameCount names, and byName has all.
	listed []namedValue[T]
	byName map[string]*T
}

type namedValue[T any] struct {
	name  string
	value *T
}

// GetValue returns nil if name is not declared.
func (x *NameIndex[T]) GetValue(name string) *T {
	for index := range x.listed {
		if x.listed[index].name == name {
			return x.listed[index].value
		}
	}
	return x.byName[name]
}

// addValue requires a new name and a value that is not nil.
func (x *NameIndex[T]) addValue(name string, value *T) {
	if x.byName == nil {
		x.byName = map[string]*T{}
	}
	x.byName[name] = value
	if len(x.listed) < maxListedNameCount {
		x.listed = append(x.listed, namedValue[T]{name, value})
	}
}
