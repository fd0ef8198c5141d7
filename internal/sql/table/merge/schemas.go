package merge

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/base/set"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// schemaClash refuses a table as a whole. Unlike a rowClash it has no winner, even if one row has brought it about.
type schemaClash string

func (c schemaClash) Error() string { return string(c) }

// disagreement is the clash of two schemas.
func disagreement(format string, args ...any) error {
	return schemaClash("both sides changed its schema, and " + fmt.Sprintf(format, args...))
}

// buildMerged is Build for a definition that no user has written.
func buildMerged(d *layout.Definition) (*layout.Layout, error) {
	l, err := d.Build()
	if err != nil {
		return nil, disagreement("together those changes fail: %v", err)
	}
	return l, nil
}

// schemaMerger takes each part of a schema from the side that changed it. Its layouts have been retagged, and have one key.
type schemaMerger struct {
	base, ours, theirs *layout.Layout
	// births has, by tag, the first definition of each column that both sides have added alike.
	births map[uint64]*layout.Column
}

// merge gives the schema of the result, or a schemaClash.
func (s *schemaMerger) merge() (*layout.Layout, error) {
	b, o, t := s.base.Definition(), s.ours.Definition(), s.theirs.Definition()
	d := &layout.Definition{PrimaryKey: o.PrimaryKey}
	var disputed string
	d.Collation = mergePart(&disputed, "collation", b.Collation, o.Collation, t.Collation)
	d.Comment = mergePart(&disputed, "comment", b.Comment, o.Comment, t.Comment)
	if b.TargetRowSize != o.TargetRowSize || b.TargetRowSize != t.TargetRowSize { // which decides the bytes of rows
		disputed = "target_row_size"
	}
	if d.TargetRowSize = b.TargetRowSize; disputed != "" {
		return nil, disagreement("disagree on its %s", disputed)
	}
	var errs [3]error
	d.Columns, errs[0] = s.mergeColumns()
	d.Indexes, errs[1] = mergeNamed("index", b.Indexes, o.Indexes, s.renumbered(b, o, t),
		func(index layout.IndexDefinition) string { return index.Name }, sameIndex)
	d.Checks, errs[2] = mergeNamed("check", b.Checks, o.Checks, t.Checks,
		func(check serial.Check) string { return check.Name }, func(a, b serial.Check) bool { return a == b })
	if err := cmp.Or(cmp.Or(errs[:]...), checkIndexedColumns(d)); err != nil {
		return nil, err
	}
	result, err := buildMerged(d)
	if err != nil {
		return nil, err
	} else if err := table.CheckFormulaOrder(result); err != nil {
		return nil, disagreement("together those changes fail: %v", err)
	}
	return result, cmp.Or(checkMeaning(s.ours, result), checkMeaning(s.theirs, result))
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
	var seen set.Of[string]
	all := slices.Concat(ours, theirs, base)
	for _, member := range all {
		name := strings.ToLower(nameOf(member))
		if seen[name] {
			continue
		}
		seen.Add(name)
		version := func(list []T) int { // the place in all of the first that is equal to the list's own, or -1
			at := slices.IndexFunc(list, func(own T) bool { return strings.EqualFold(nameOf(own), name) })
			return slices.IndexFunc(all, func(other T) bool { return at >= 0 && equal(list[at], other) })
		}
		if at, ok := threeWay(version(base), version(ours), version(theirs)); !ok {
			return nil, disagreement("disagree on %s %s", kind, nameOf(member))
		} else if at >= 0 {
			merged = append(merged, all[at])
		}
	}
	return merged, nil
}

func sameIndex(a, b layout.IndexDefinition) bool { return a.Name == b.Name && indexesAlike(a, b) }

// indexesAlike passes over the names.
func indexesAlike(a, b layout.IndexDefinition) bool {
	return a.Comment == b.Comment && a.Unique == b.Unique && a.Spatial == b.Spatial && a.Predicate == b.Predicate &&
		slices.Equal(a.Tags, b.Tags) && slices.Equal(a.PrefixLengths, b.PrefixLengths) && slices.Equal(a.Directions, b.Directions)
}

func hasIndexLike(d *layout.Definition, index layout.IndexDefinition) bool {
	return slices.ContainsFunc(d.Indexes, func(own layout.IndexDefinition) bool { return indexesAlike(own, index) })
}

var finalNumber = regexp.MustCompile(`_\d+$`)

// renumbered gives their indexes. One that was added without a name is called after its first column, so two branches give
// one name to different indexes. Theirs then gets another number, or is left out if we have added the same.
func (s *schemaMerger) renumbered(base, ours, theirs *layout.Definition) []layout.IndexDefinition {
	var kept layout.Definition
	for _, index := range theirs.Indexes {
		stem := s.theirs.Columns[s.theirs.ColumnByTag(index.Tags[0])].Name
		isUnnamed := strings.EqualFold(index.Name, stem) || strings.EqualFold(finalNumber.ReplaceAllString(index.Name, ""), stem)
		if isUnnamed && ours.IndexByName(index.Name) >= 0 && base.IndexByName(index.Name) < 0 {
			if hasIndexLike(ours, index) && !hasIndexLike(base, index) {
				continue
			}
			taken := layout.Definition{Indexes: slices.Concat(base.Indexes, ours.Indexes, theirs.Indexes, kept.Indexes)}
			for number := 2; taken.IndexByName(index.Name) >= 0; number++ {
				index.Name = fmt.Sprintf("%s_%d", stem, number)
			}
		}
		kept.Indexes = append(kept.Indexes, index)
	}
	return kept.Indexes
}

// checkIndexedColumns catches an index without its column, and a counter without its index.
func checkIndexedColumns(d *layout.Definition) error {
	for _, index := range d.Indexes {
		for _, tag := range index.Tags {
			if !slices.ContainsFunc(d.Columns, func(c serial.Column) bool { return c.Tag == tag }) {
				return disagreement("index %s needs a column that the other side dropped", index.Name)
			}
		}
	}
	counted := slices.DeleteFunc(slices.Clone(d.Columns), func(c serial.Column) bool { return !c.AutoIncrement })
	if len(counted) > 1 || len(counted) == 1 && !table.IndexesCounter(d) && !slices.Contains(d.PrimaryKey, counted[0].Tag) {
		return disagreement("%s must be the only AUTO_INCREMENT column, and start a key", counted[0].Name)
	}
	return nil
}

// checkMeaning refuses a result in which an expression of a side does not read the columns that it read there.
func checkMeaning(side, result *layout.Layout) (err error) {
	checkInputs := func(kind, name, expression string) error {
		for _, input := range layout.ColumnsIn(expression) {
			was, is := side.ColumnByName(input), result.ColumnByName(input)
			if was >= 0 && (is < 0 || sameColumn(side, was, result) != is) {
				return disagreement("%s %s reads %s, which the other side dropped or renamed", kind, name, input)
			}
		}
		return nil
	}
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
