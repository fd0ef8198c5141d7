package merge

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/set"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// A foreign key that is given no name gets the next number of its table. Branches count apart, so one number may be two
// keys, and one key may have two numbers. A merge pairs such keys by what they are, and merges their names afterwards.

// keyNumber need not be digits: a rename of the table changes any name of this form.
var keyNumber = regexp.MustCompile(`_ibfk_.+$`)

func isNumbered(key serial.ForeignKey) bool { return keyNumber.MatchString(key.Name) }

func mayBeOneKey(a, b serial.ForeignKey) bool {
	return strings.EqualFold(a.Name, b.Name) || isNumbered(a) && isNumbered(b)
}

func sameButForName(a, b serial.ForeignKey) bool {
	a.Name = b.Name
	return table.SameForeignKey(a, b)
}

func bindSameColumns(a, b serial.ForeignKey) bool {
	if table.IsResolved(a) && slices.Equal(a.Child.Tags, b.Child.Tags) {
		return true
	}
	return table.IsChild(a, b.Child.Table) && slices.EqualFunc(a.Child.Columns, b.Child.Columns, strings.EqualFold)
}

// keyLikenesses are the signs that two keys are one, the surest first.
var keyLikenesses = []func(a, b serial.ForeignKey) bool{
	table.SameForeignKey,
	sameButForName,
	func(a, b serial.ForeignKey) bool { return a.Name == b.Name && bindSameColumns(a, b) },
	func(a, b serial.ForeignKey) bool {
		return table.IsChild(a, b.Child.Table) && table.IsParent(a, b.Parent.Table) && bindSameColumns(a, b)
	},
}

// sideKey is a key as a side has it, and as it would be if that side had renamed no table.
type sideKey struct {
	own, asOnBase serial.ForeignKey
	// isOfNewTable says that its table, whatever the name, is none of the base.
	isOfNewTable bool
}

// sideKeys takes no lineage for the base.
func (m *merger) sideKeys(
	ctx *sql.Context, side *table.RootValue, lineage *Lineage, keys []serial.ForeignKey,
) ([]sideKey, error) {
	described := make([]sideKey, len(keys))
	for i, key := range keys {
		k := &described[i]
		if k.own, k.asOnBase = key, key; lineage == nil || !isNumbered(key) {
			continue
		}
		child, childErr := m.endOnBase(ctx, side, lineage, key.Child)
		parent, parentErr := m.endOnBase(ctx, side, lineage, key.Parent)
		if err := cmp.Or(childErr, parentErr); err != nil {
			return nil, err
		}
		k.isOfNewTable = child.Table == ""
		child.Table, parent.Table = cmp.Or(child.Table, key.Child.Table), cmp.Or(parent.Table, key.Parent.Table)
		k.asOnBase.Child, k.asOnBase.Parent = child, parent
		if child.Table != key.Child.Table {
			k.asOnBase.Name = child.Table + keyNumber.FindString(key.Name)
		}
	}
	return described, nil
}

// endOnBase gives the base's names to a table that a side has renamed, and to its columns. A new table gets none.
func (m *merger) endOnBase(
	ctx *sql.Context, side *table.RootValue, lineage *Lineage, end serial.ForeignKeyEnd,
) (_ serial.ForeignKeyEnd, err error) {
	own := end.Table
	if end.Table, err = lineage.formerName(ctx, m.root.Store, own); err != nil || end.Table == "" || end.Table == own {
		return end, err
	}
	was, wasErr := m.root.GetFrom(ctx, m.base, end.Table)
	is, isErr := m.root.GetFrom(ctx, side, own)
	if err := cmp.Or(wasErr, isErr); err != nil && !table.IsBadDefinition(err) {
		return end, err
	} else if was == nil || is == nil {
		return end, nil
	}
	k, err := lineage.relate(ctx, m.root.Store, named{end.Table, was}, named{own, is})
	if err != nil {
		return end, err
	}
	end.Columns = slices.Clone(end.Columns)
	for i, name := range end.Columns {
		if at := is.Layout.ColumnByName(name); at >= 0 && k.sources[at] >= 0 {
			end.Columns[i] = was.Layout.Columns[k.sources[at]].Name
		}
	}
	return end, nil
}

// pairedKeys are those of a side, under names that mean the same key on all sides.
type pairedKeys struct {
	keys []serial.ForeignKey
	// own has the side's names of its numbered keys.
	own map[string]string
}

// keyPairing has each numbered key of the sides so far once: as it was first met, and under its common name.
type keyPairing struct{ met, known []serial.ForeignKey }

func (p *keyPairing) add(side []sideKey) pairedKeys {
	paired := pairedKeys{own: map[string]string{}}
	for _, key := range side {
		paired.keys = append(paired.keys, key.own)
	}
	done := set.Of[int]{}
	pair := func(i int, name string) {
		paired.keys[i].Name, paired.own[name], done[i] = name, side[i].own.Name, true
	}
	for _, ofNewTables := range []bool{false, true} { // a table that was set aside keeps its keys
		for _, areAlike := range keyLikenesses {
			for i, key := range side {
				if done[i] || !isNumbered(key.own) || key.isOfNewTable != ofNewTables {
					continue
				}
				for at, known := range p.known {
					if !done[i] && paired.own[known.Name] == "" && areAlike(p.met[at], key.asOnBase) {
						pair(i, known.Name)
					}
				}
			}
		}
	}
	for i, key := range side {
		if !done[i] && isNumbered(key.own) {
			known := withFreeNumber(key.asOnBase, p.known)
			p.met, p.known = append(p.met, key.asOnBase), append(p.known, known)
			pair(i, known.Name)
		}
	}
	return paired
}

// withFreeNumber keeps the key's own if it can.
func withFreeNumber(key serial.ForeignKey, others []serial.ForeignKey) serial.ForeignKey {
	for number := 1; table.ForeignKeyNamed(others, key.Name) >= 0; number++ {
		key.Name = keyNumber.ReplaceAllLiteralString(key.Name, "_ibfk_"+strconv.Itoa(number))
	}
	return key
}

// mergeKeyLists applies to ours what theirs changed since base.
func (m *merger) mergeKeyLists(ctx *sql.Context, base, ours, theirs []serial.ForeignKey) ([]serial.ForeignKey, error) {
	if m.mode == Replay { // whose client may have been shown the names
		return m.mergeKeysByName(base, ours, theirs)
	}
	onBase, baseErr := m.sideKeys(ctx, m.base, nil, base)
	byUs, ourErr := m.sideKeys(ctx, m.ours, m.branches.ToOurs, ours)
	byThem, theirErr := m.sideKeys(ctx, m.theirs, m.branches.ToTheirs, theirs)
	if err := cmp.Or(baseErr, ourErr, theirErr); err != nil {
		return ours, err
	}
	var pairing keyPairing
	old, our, their := pairing.add(onBase), pairing.add(byUs), pairing.add(byThem)
	if err := m.evenOutRenames(ctx, old.keys, our.keys, their.keys); err != nil {
		return ours, err
	}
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
