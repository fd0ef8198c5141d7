package table

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// schemaClash says why two schemas cannot be merged.
type schemaClash string

func (c schemaClash) Error() string { return string(c) }

func schemaClashf(format string, args ...any) error { return schemaClash(fmt.Sprintf(format, args...)) }

// buildMerged is Build for a definition that no user has written.
func buildMerged(d *layout.Definition) (*layout.Layout, error) {
	l, err := d.Build()
	if err != nil {
		return nil, schemaClash(err.Error())
	}
	return l, nil
}

// schemaMerger takes each part of a schema from the side that changed it.
type schemaMerger struct {
	// sides are the base, ours and theirs. They have one primary key.
	sides [3]*layout.Layout
	// columns has every column that any of them has.
	columns []*columnVersions
}

// mergeSchemas gives the schema of the result, or a schemaClash.
func mergeSchemas(base, ours, theirs *layout.Layout) (*layout.Layout, error) {
	if ours.ID == theirs.ID {
		return ours, nil
	}
	s := &schemaMerger{sides: [3]*layout.Layout{base, ours, theirs}}
	s.pairColumns()
	b, o, t := s.definition(0), s.definition(1), s.definition(2)
	d := &layout.Definition{PrimaryKey: o.PrimaryKey}
	var disputed string
	d.Collation = mergePart(&disputed, "collation", b.Collation, o.Collation, t.Collation)
	d.Comment = mergePart(&disputed, "comment", b.Comment, o.Comment, t.Comment)
	d.TargetRowSize = mergePart(&disputed, "target_row_size", b.TargetRowSize, o.TargetRowSize, t.TargetRowSize)
	if disputed != "" {
		return nil, schemaClashf("both sides changed its %s", disputed)
	}
	var errs [3]error
	d.Columns, errs[0] = s.mergeColumns()
	d.Indexes, errs[1] = mergeNamed("index", b.Indexes, o.Indexes, s.unnamedIndexes(2).giveWay(b.Indexes, o.Indexes, t.Indexes),
		func(index layout.IndexDefinition) string { return index.Name }, sameIndex)
	d.Checks, errs[2] = mergeNamed("check", b.Checks, o.Checks, t.Checks,
		func(check serial.Check) string { return check.Name }, func(a, b serial.Check) bool { return a == b })
	if err := cmp.Or(cmp.Or(errs[:]...), checkIndexedColumns(d)); err != nil {
		return nil, err
	}
	result, err := buildMerged(d)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(s.checkPairing(result), checkMeaning(ours, result), checkMeaning(theirs, result)); err != nil {
		return nil, err
	}
	if err := cmp.Or(s.checkIndexTypes(result), checkFormulaOrder(result)); err != nil {
		return nil, schemaClash(err.Error())
	}
	return result, nil
}

// definition gives that of a side, with its indexes in the tags of the result.
func (s *schemaMerger) definition(side int) *layout.Definition {
	d := s.sides[side].Definition()
	for _, index := range d.Indexes {
		for i, tag := range index.Tags {
			index.Tags[i] = s.find(side, tag).tag()
		}
	}
	return d
}

// mergePart is threeWay, and notes the part's name if it clashes.
func mergePart[T comparable](disputed *string, name string, base, ours, theirs T) T {
	merged, ok := threeWay(base, ours, theirs)
	if !ok {
		*disputed = name
	}
	return merged
}

// mergeNamed merges lists whose members are known by their names, and are taken whole.
func mergeNamed[T any](kind string, base, ours, theirs []T, nameOf func(T) string, equal func(a, b T) bool) ([]T, error) {
	var merged []T
	var seen set[string]
	all := slices.Concat(ours, theirs, base)
	for _, member := range all {
		name := strings.ToLower(nameOf(member))
		if seen[name] {
			continue
		}
		seen.add(name)
		version := func(list []T) int { // the place in all of the first that is equal to the list's own, or -1
			at := slices.IndexFunc(list, func(own T) bool { return strings.EqualFold(nameOf(own), name) })
			return slices.IndexFunc(all, func(other T) bool { return at >= 0 && equal(list[at], other) })
		}
		if at, ok := threeWay(version(base), version(ours), version(theirs)); !ok {
			return nil, schemaClashf("both sides changed %s %s, in different ways", kind, nameOf(member))
		} else if at >= 0 {
			merged = append(merged, all[at])
		}
	}
	return merged, nil
}

func sameIndex(a, b layout.IndexDefinition) bool { return a.Name == b.Name && indexesAlike(a, b) }

func indexesAlike(a, b layout.IndexDefinition) bool {
	return a.Comment == b.Comment && a.Unique == b.Unique && a.Spatial == b.Spatial &&
		slices.Equal(a.Tags, b.Tags) && slices.Equal(a.PrefixLengths, b.PrefixLengths) &&
		slices.Equal(a.Directions, b.Directions)
}

// checkIndexedColumns catches an index without its column, and a counter without its index.
func checkIndexedColumns(d *layout.Definition) error {
	for _, index := range d.Indexes {
		for _, tag := range index.Tags {
			if !slices.ContainsFunc(d.Columns, func(c serial.Column) bool { return c.Tag == tag }) {
				return schemaClashf("index %s needs a column that the other side dropped", index.Name)
			}
		}
	}
	counted := slices.DeleteFunc(slices.Clone(d.Columns), func(c serial.Column) bool { return !c.AutoIncrement })
	if len(counted) > 1 || len(counted) == 1 && !indexesCounter(d) && !slices.Contains(d.PrimaryKey, counted[0].Tag) {
		return schemaClashf("%s must be the only AUTO_INCREMENT column, and start a key", counted[0].Name)
	}
	return nil
}

// checkMeaning refuses a result in which an expression of a side does not read the columns that it read there.
func checkMeaning(side, result *layout.Layout) error {
	checkInputs := func(kind, name, expression string) error {
		for _, input := range layout.ColumnsIn(expression) {
			was, is := side.ColumnByName(input), result.ColumnByName(input)
			if was >= 0 && (is < 0 || sameColumn(side, was, result) != is) {
				return schemaClashf("%s %s reads %s, which the other side dropped or renamed", kind, name, input)
			}
		}
		return nil
	}
	var err error
	for i, column := range side.Columns {
		if at := sameColumn(side, i, result); at >= 0 && result.Columns[at].Default == column.Default {
			err = cmp.Or(err, checkInputs("column", column.Name, column.Default))
		}
	}
	for _, check := range side.Message.Checks {
		if slices.Contains(result.Message.Checks, check) {
			err = cmp.Or(err, checkInputs("check", check.Name, check.Expression))
		}
	}
	return err
}

// checkIndexTypes refuses an index that neither side has on columns like the result's.
func (s *schemaMerger) checkIndexTypes(result *layout.Layout) error {
	for _, index := range result.Definition().Indexes {
		isProven := func(side int) bool {
			isSame := func(own layout.IndexDefinition) bool { return indexesAlike(own, index) }
			return slices.ContainsFunc(s.definition(side).Indexes, isSame) && !slices.ContainsFunc(index.Tags, func(tag uint64) bool {
				at := result.ColumnByTag(tag)
				return !staysIndexable(index, &s.sides[side].Columns[sameColumn(result, at, s.sides[side])], &result.Columns[at])
			})
		}
		if !isProven(1) && !isProven(2) {
			return schemaClashf("index %s does not suit a column as the other side changed it", index.Name)
		}
	}
	return nil
}

func staysIndexable(index layout.IndexDefinition, was, is *layout.Column) bool {
	if index.Spatial {
		return types.IsGeometry(is.Codec.Type) && !is.Nullable
	} else if at := slices.Index(index.Tags, is.Tag); at < len(index.PrefixLengths) && index.PrefixLengths[at] > 0 {
		return layout.Holds(is.Codec.Type, was.Recollated(is).Codec.Type)
	}
	return was.MayBeLarge() || !is.MayBeLarge()
}
