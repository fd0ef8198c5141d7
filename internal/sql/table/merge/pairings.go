package merge

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Pairing is the user's word that a column of a merge's base is called New on the side that has changed the table's columns.
// New is empty if the column is gone.
type Pairing struct{ Table, Old, New string }

const (
	bareName    = "[^.=`]+"
	pairingName = "(" + bareName + "|`(?:[^`]|``)+`)"
)

var (
	pairingSyntax = regexp.MustCompile("^" + pairingName + `\.` + pairingName + "=" + pairingName + "?$")
	needsNoQuotes = regexp.MustCompile("^" + bareName + "$")
)

// ParsePairings reads values of the form TABLE.OLD=NEW. As in SQL, letter case does not matter, and backticks quote a name.
func ParsePairings(texts []string) (pairings []Pairing, _ error) {
	for _, text := range texts {
		names := pairingSyntax.FindStringSubmatch(text)
		if names == nil {
			return nil, fmt.Errorf("--column takes TABLE.OLD=NEW, or TABLE.OLD= for a column that is gone, and not %q; "+
				"put a name that has a dot, a backtick or = in backticks", text)
		}
		pairings = append(pairings, Pairing{unquoteName(names[1]), unquoteName(names[2]), unquoteName(names[3])})
	}
	return pairings, nil
}

func unquoteName(name string) string {
	if !strings.HasPrefix(name, "`") {
		return name
	}
	return strings.ReplaceAll(name[1:len(name)-1], "``", "`")
}

func quoteName(name string) string {
	if name == "" || needsNoQuotes.MatchString(name) {
		return name
	}
	return "`" + strings.ReplaceAll(name, "`", "``") + "`"
}

// String gives the flag as a literal of SQL.
func (p Pairing) String() string {
	return quoteText("--column=" + quoteName(p.Table) + "." + quoteName(p.Old) + "=" + quoteName(p.New))
}

func (p Pairing) errorf(format string, args ...any) error {
	return fmt.Errorf("%v: %s", p, fmt.Sprintf(format, args...))
}

// Unused is the error for a merge that has had no rows to carry from one version of the table to another.
func (p Pairing) Unused() error {
	return p.errorf("there is nothing to pair, unless one side has changed the columns of %s and the other its rows", p.Table)
}

// heedPairings lets the user's word outrank what the lineages have guessed.
func (t *trio) heedPairings() error {
	isOwn := func(p Pairing) bool { return strings.EqualFold(p.Table, t.nameInFlags) }
	own := slices.DeleteFunc(slices.Clone(t.pairings), func(p Pairing) bool { return !isOwn(p) })
	if len(own) == 0 || t.byUs.sources == nil {
		return nil
	}
	base, ours, theirs := t.base.Layout, t.ours.Layout, t.theirs.Layout
	byUs, byThem := t.byUs.changesColumns(base, ours), t.byThem.changesColumns(base, theirs)
	if !byUs && !byThem {
		byUs, byThem = len(t.byUs.emptied) > 0, len(t.byThem.emptied) > 0
	}
	if !byUs && !byThem {
		return own[0].Unused()
	}
	byBoth, areAlike := byUs && byThem, hasSameNames(ours, theirs) && slices.Equal(t.byUs.sources, t.byThem.sources)
	for _, p := range own {
		var err error
		if byBoth {
			byUs, byThem, err = t.sidesInDoubt(p, areAlike)
		}
		if byUs && err == nil {
			err = t.byUs.heed(p, base, ours, byThem)
		}
		if byThem && err == nil {
			err = t.byThem.heed(p, base, theirs, byUs)
		}
		if err != nil {
			return err
		}
	}
	t.pairings = slices.DeleteFunc(t.pairings, isOwn)
	t.statedSources[t.name] = [2][]int{slices.Clone(t.byUs.sources), slices.Clone(t.byThem.sources)}
	return nil
}

func hasSameNames(a, b *layout.Layout) bool {
	return slices.EqualFunc(a.Columns, b.Columns, func(a, b layout.Column) bool { return a.Name == b.Name })
}

// sidesInDoubt gives those of which a pairing speaks, if both have changed the columns. It speaks of both only if they seem to
// have done the same with that column.
func (t *trio) sidesInDoubt(p Pairing, areAlike bool) (byUs, byThem bool, _ error) {
	source := t.base.Layout.ColumnByName(p.Old)
	byUs, byThem = !t.byUs.surelyKeeps(source), !t.byThem.surelyKeeps(source)
	if areAlike && byUs == byThem {
		return true, true, nil
	}
	var guesses []string
	for k, side := range t.sides {
		guesses = append(guesses, "")
		if at := slices.Index(k.sources, source); at >= 0 && source >= 0 {
			guesses[len(guesses)-1] = side.Layout.Columns[at].Name
		} else if at := side.Layout.ColumnByName(p.Old); slices.Contains(k.replaced, at) {
			guesses[len(guesses)-1] = side.Layout.Columns[at].Name
		}
	}
	if byUs == byThem && (!byUs || guesses[0] != guesses[1]) {
		return false, false, p.errorf("both sides have changed the columns of %s, in different ways, and it is not known which is meant", t.name)
	}
	return byUs, byThem, nil
}

// surelyKeeps takes a position in the base.
func (k *kinship) surelyKeeps(source int) bool {
	at := slices.Index(k.sources, source)
	return at >= 0 && !slices.Contains(k.emptied, at) && !k.unsure
}

// changesColumns reports whether a side has, or may have, other columns than the base.
func (k *kinship) changesColumns(base, side *layout.Layout) bool {
	return !hasSameNames(base, side) || !slices.Equal(k.sources, table.AllColumns(base)) || k.unsure
}

// heed takes one pairing. If both sides have the new type, no edit is converted, so that type may be narrower.
func (k *kinship) heed(p Pairing, base, side *layout.Layout, isOnBothSides bool) error {
	source, at := base.ColumnByName(p.Old), side.ColumnByName(p.New)
	switch {
	case source < 0:
		return p.errorf("the table had no column %s before its columns were changed", p.Old)
	case slices.Contains(k.stated, source):
		return p.errorf("another --column is about the same column")
	case p.New == "":
	case at < 0:
		return p.errorf("the table has no column %s after its columns were changed", p.New)
	case slices.Contains(k.stated, k.sources[at]):
		return p.errorf("another --column leads to the same column")
	case side.Columns[at].Generated && !base.Columns[source].Generated:
		return p.errorf("%s is generated, so it can take no value", p.New)
	case !isOnBothSides && !k.takesValuesOf(&base.Columns[source], side, at):
		return p.errorf("the type %s does not hold every value of %s", side.Columns[at].Codec.Type, base.Columns[source].Codec.Type)
	}
	guessed := slices.Index(k.sources, source)
	if guessed >= 0 {
		k.sources[guessed] = -1
	}
	if at >= 0 {
		k.sources[at] = source
	}
	for _, positions := range []*[]int{&k.replaced, &k.emptied} {
		*positions = slices.DeleteFunc(*positions, func(i int) bool { return i == guessed || i == at })
	}
	k.stated = append(k.stated, source)
	return nil
}

// maxAdvised bounds the columns that one clash speaks of, and those that it offers for each.
const maxAdvised = 4

// advise finds the words that name the flag for each column in doubt.
func (t *trio) advise() {
	if t.byUs.sources == nil {
		return
	}
	base, advised := t.base.Layout, 0
	t.advice = map[uint64]string{}
	for k, side := range t.sides {
		inDoubt, homes := k.lost(base), k.gained(side.Layout)
		for _, at := range k.emptied {
			inDoubt = append(inDoubt, k.sources[at])
		}
		for _, source := range inDoubt {
			old := &base.Columns[source]
			if t.advice[old.Tag] != "" {
				continue
			}
			t.advice[old.Tag] = t.adviceFor(old, k, side.Layout)
			if advised++; len(homes) > 0 && advised <= maxAdvised {
				t.adviceOnMoves += t.advice[old.Tag]
			}
		}
	}
}

// adviceFor offers the likeliest first: the namesake of a column, the side's new columns, that it is
// gone, and then the older columns.
func (t *trio) adviceFor(old *layout.Column, k *kinship, side *layout.Layout) string {
	var offers []string
	offer := func(positions ...int) {
		for _, at := range positions {
			if len(offers) > maxAdvised || at < 0 || side.Columns[at].Generated || !k.takesValuesOf(old, side, at) {
				continue
			}
			text := Pairing{t.nameInFlags, old.Name, side.Columns[at].Name}.String() + " if it lives on there"
			if !slices.Contains(offers, text) {
				offers = append(offers, text)
			}
		}
	}
	offer(side.ColumnByName(old.Name))
	offer(k.gained(side)...)
	offers = append(offers, Pairing{t.nameInFlags, old.Name, ""}.String()+" if it is gone")
	offer(slices.DeleteFunc(table.AllColumns(side), func(at int) bool { return side.Columns[at].Place.InKey })...)
	if at := side.ColumnByName(old.Name); slices.Contains(k.replaced, at) && !k.takesValuesOf(old, side, at) {
		return " (no flag carries its values into the new " + old.Name + ", so run that migration on both sides; or give " +
			strings.Join(offers, ", or ") + ")"
	}
	return " (give " + strings.Join(offers, ", or ") + "; or run that migration on both sides)"
}

// refuseUnpaired is for a side whose columns cannot be paired at all, until the user has stated each one. A key of one
// column needs no word, since a table whose key is paired otherwise clashes anyway.
func (t *trio) refuseUnpaired() error {
	base := t.base.Layout
	for k, side := range t.sides {
		reason := "one commit either exchanged the names of its columns or loaded it anew"
		if k.isUnknown {
			reason = "history does not tell how one side came by it"
		}
		var flags []string
		for source, old := range base.Columns {
			isSoleKey := len(base.Columns) > 1 && !base.Keyless && slices.Equal(base.Primary.Declared, []int{source})
			if !k.unsure || isSoleKey || old.SystemHidden || slices.Contains(k.stated, source) {
				continue
			}
			// The guessed pairing is not offered, since that is what may cross columns.
			offer := Pairing{t.nameInFlags, old.Name, "NEW"}
			if side.Layout.ColumnByName(offer.Old) >= 0 {
				offer.New = offer.Old
			}
			flags = append(flags, offer.String())
		}
		if flags != nil {
			return rowClash(reason + " (say what each column is called now, if it lives on, as in " + strings.Join(flags, ", ") + ")")
		}
	}
	return nil
}
