package table

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// unnamed describes a kind of key that may be added without a name. It then gets a stem and perhaps a number, so two
// branches give one name to different keys. That is no clash.
type unnamed[T any] struct {
	name   func(*T) *string
	isStem func(key T, stem string) bool
	// alike passes over the names.
	alike func(a, b T) bool
}

var finalNumber = regexp.MustCompile(`_\d+$`)

// giveWay returns their keys, with another number for each new one whose generated name we have used too. One that we have
// added as well, under any name, is left out.
func (u unnamed[T]) giveWay(base, ours, theirs []T) (kept []T) {
	find := func(keys []T, name string) int {
		return slices.IndexFunc(keys, func(key T) bool { return strings.EqualFold(*u.name(&key), name) })
	}
	for _, key := range theirs {
		name := u.name(&key)
		stem := *name
		if !u.isStem(key, stem) {
			stem = finalNumber.ReplaceAllString(stem, "")
		}
		if find(ours, *name) >= 0 && find(base, *name) < 0 && u.isStem(key, stem) {
			if slices.ContainsFunc(ours, func(own T) bool { return u.alike(own, key) && find(base, *u.name(&own)) < 0 }) {
				continue
			}
			for number, all := 2, slices.Concat(base, ours, theirs, kept); find(all, *name) >= 0; number++ {
				*name = fmt.Sprintf("%s_%d", stem, number)
			}
		}
		kept = append(kept, key)
	}
	return kept
}

// unnamedIndexes are called after their first column, as one side names it.
func (s *schemaMerger) unnamedIndexes(side int) unnamed[layout.IndexDefinition] {
	return unnamed[layout.IndexDefinition]{
		name: func(index *layout.IndexDefinition) *string { return &index.Name },
		isStem: func(index layout.IndexDefinition, stem string) bool {
			return slices.ContainsFunc(s.columns, func(v *columnVersions) bool {
				return v[side] != nil && v.tag() == index.Tags[0] && strings.EqualFold(v[side].Name, stem)
			})
		},
		alike: indexesAlike,
	}
}

var unnamedForeignKeys = unnamed[serial.ForeignKey]{
	name:   func(key *serial.ForeignKey) *string { return &key.Name },
	isStem: func(_ serial.ForeignKey, stem string) bool { return strings.HasSuffix(stem, "_ibfk") },
	alike: func(a, b serial.ForeignKey) bool {
		a.Name, a.Child.Index, a.Parent.Index = b.Name, b.Child.Index, b.Parent.Index
		return sameForeignKey(a, b)
	},
}
