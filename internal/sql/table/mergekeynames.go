package table

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
)

// A foreign key that is given no name gets the next number of its table. Branches count apart, so one number may be two
// keys, and one key may have two numbers. A merge pairs such keys by what they are, and merges their names afterwards.

var keyNumber = regexp.MustCompile(`_ibfk_\d+$`)

func isNumbered(key serial.ForeignKey) bool { return keyNumber.MatchString(key.Name) }

func mayBeOneKey(a, b serial.ForeignKey) bool {
	return strings.EqualFold(a.Name, b.Name) || isNumbered(a) && isNumbered(b)
}

func sameButForName(a, b serial.ForeignKey) bool {
	a.Name = b.Name
	return sameForeignKey(a, b)
}

func bindSameColumns(a, b serial.ForeignKey) bool {
	if isResolved(a) && slices.Equal(a.Child.Tags, b.Child.Tags) {
		return true
	}
	return isChild(a, b.Child.Table) && slices.EqualFunc(a.Child.Columns, b.Child.Columns, strings.EqualFold)
}

// keyLikenesses are the signs that two keys are one, the surest first.
var keyLikenesses = []func(a, b serial.ForeignKey) bool{
	sameForeignKey,
	sameButForName,
	func(a, b serial.ForeignKey) bool { return a.Name == b.Name && bindSameColumns(a, b) },
	func(a, b serial.ForeignKey) bool { return isChild(a, b.Child.Table) && bindSameColumns(a, b) },
}

// pairedKeys are those of a side, under names that mean the same key on all sides.
type pairedKeys struct {
	keys []serial.ForeignKey
	// own has the side's names of its numbered keys.
	own map[string]string
}

// keyPairing has each numbered key of the sides so far once, under its common name.
type keyPairing struct{ known []serial.ForeignKey }

func (p *keyPairing) add(side []serial.ForeignKey) pairedKeys {
	paired := pairedKeys{slices.Clone(side), map[string]string{}}
	done := set[int]{}
	pair := func(i int, name string) { paired.keys[i].Name, paired.own[name], done[i] = name, side[i].Name, true }
	for _, areAlike := range keyLikenesses {
		for i, key := range side {
			if done[i] || !isNumbered(key) {
				continue
			}
			isPartner := func(known serial.ForeignKey) bool { return areAlike(known, key) && paired.own[known.Name] == "" }
			if at := slices.IndexFunc(p.known, isPartner); at >= 0 {
				pair(i, p.known[at].Name)
			}
		}
	}
	for i, key := range side {
		if !done[i] && isNumbered(key) {
			key = withFreeNumber(key, p.known)
			p.known = append(p.known, key)
			pair(i, key.Name)
		}
	}
	return paired
}

// withFreeNumber keeps the key's own if it can.
func withFreeNumber(key serial.ForeignKey, others []serial.ForeignKey) serial.ForeignKey {
	for number := 1; foreignKeyNamed(others, key.Name) >= 0; number++ {
		key.Name = keyNumber.ReplaceAllLiteralString(key.Name, "_ibfk_"+strconv.Itoa(number))
	}
	return key
}

// mergeKeyLists applies to ours what theirs changed since base.
func (m *merger) mergeKeyLists(base, ours, theirs []serial.ForeignKey) ([]serial.ForeignKey, error) {
	if m.mode == Replay { // whose client may have been shown the names
		return m.mergeKeysByName(base, ours, theirs)
	}
	var pairing keyPairing
	old, our, their := pairing.add(base), pairing.add(ours), pairing.add(theirs)
	merged, err := m.mergeKeysByName(old.keys, our.keys, their.keys)
	if err != nil || len(m.clashes) > 0 {
		return ours, err
	}
	var namedByThem []int
	for i, key := range merged {
		switch was, ourName, theirName := old.own[key.Name], our.own[key.Name], their.own[key.Name]; {
		case theirName != "" && theirName != ourName && ourName == was:
			merged[i].Name, namedByThem = theirName, append(namedByThem, i)
		case ourName != "":
			merged[i].Name = ourName
		}
	}
	for _, i := range namedByThem {
		merged[i] = withFreeNumber(merged[i], slices.Concat(merged[:i], merged[i+1:]))
	}
	return merged, nil
}
