package access

import (
	"slices"
	"strings"
)

// Earlier releases let `istanbul` and `İstanbul` both exist. They are two databases to SQL, but a grant on either is
// stored alike, so nothing tells which was meant. Such a grant opens neither until one of the two is dropped.

// lookalikes returns the spellings, as grants have them, that stand for more than one of the databases.
func lookalikes(databases []string) (shared []string) {
	first := make(map[string]string, len(databases))
	for _, name := range databases {
		spelling := strings.ToLower(name)
		if other, taken := first[spelling]; !taken {
			first[spelling] = name
		} else if !strings.EqualFold(other, name) {
			shared = append(shared, spelling)
		}
	}
	return shared
}

// without returns r less the grants that name one of these databases.
func (r *Rights) without(databases []string) *Rights {
	if len(databases) == 0 {
		return r
	}
	return r.less(func(pattern Pattern) bool {
		database, _ := pattern.Split()
		return slices.Contains(databases, database)
	})
}
