package merge

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// columnWith gives nil if no column has the tag.
func columnWith(l *layout.Layout, tag uint64) *layout.Column {
	if at := l.ColumnByTag(tag); at >= 0 {
		return &l.Columns[at]
	}
	return nil
}

// columnVersions is one column on the three sides of a merge. It is nil where a side lacks it.
type columnVersions struct{ base, ours, theirs *layout.Column }

func (s *schemaMerger) versionsOf(tag uint64) columnVersions {
	return columnVersions{cmp.Or(columnWith(s.base, tag), s.births[tag]), columnWith(s.ours, tag), columnWith(s.theirs, tag)}
}

func (v columnVersions) isDropped() bool { return v.base != nil && (v.ours == nil || v.theirs == nil) }

func (s *schemaMerger) mergeColumns() (columns []serial.Column, _ error) {
	for _, old := range s.base.Columns {
		v := s.versionsOf(old.Tag)
		if kept := cmp.Or(v.ours, v.theirs); v.isDropped() && kept != nil && isRedefined(v.base, kept) {
			return nil, disagreement("one dropped column %s, whose definition the other changed", old.Name)
		}
	}
	for _, tag := range s.mergedOrder() {
		v := s.versionsOf(tag)
		if v.theirs == nil {
			v.ours = s.convertedBy(s.theirs, v.ours)
		} else if v.ours == nil {
			v.theirs = s.convertedBy(s.ours, v.theirs)
		}
		column, err := v.merge()
		if err != nil {
			return nil, err
		}
		columns = append(columns, column)
	}
	return columns, nil
}

// convertedBy takes a new column of one side. If the other has converted the table to another collation, so does the
// merge with that column, which would have had it whichever came first.
func (s *schemaMerger) convertedBy(other *layout.Layout, added *layout.Column) *layout.Column {
	converted := added
	for i := range s.base.Columns {
		was, is := &s.base.Columns[i], columnWith(other, s.base.Columns[i].Tag)
		switch {
		case is == nil || is.CharacterCollation() == sql.Collation_Unspecified:
		case is.CharacterCollation() != other.Collation():
			return added
		case was.CharacterCollation() != other.Collation() && added.CharacterCollation() == s.base.Collation():
			converted = added.Recollated(is)
		}
	}
	return converted
}

// isRedefined passes over formulas, whose text follows the names of other columns.
func isRedefined(was, is *layout.Column) bool {
	return was.Name != is.Name || was.SQLType != is.SQLType || was.Nullable != is.Nullable || was.Generated != is.Generated ||
		!was.Generated && was.Default != is.Default
}

// mergedOrder gives the tags in the order of ours, unless only theirs has moved columns. A column that the other side added
// follows the one that it follows there, and any that were added at that place.
func (s *schemaMerger) mergedOrder() []uint64 {
	var orders, old [3][]uint64
	for side, l := range []*layout.Layout{s.base, s.ours, s.theirs} {
		for _, column := range l.Columns {
			if !s.versionsOf(column.Tag).isDropped() {
				orders[side] = append(orders[side], column.Tag)
			}
		}
		old[side] = slices.DeleteFunc(slices.Clone(orders[side]), func(tag uint64) bool { return s.base.ColumnByTag(tag) < 0 })
	}
	merged, other := orders[1], orders[2]
	if slices.Equal(old[1], old[0]) && !slices.Equal(old[2], old[0]) {
		merged, other = other, merged
	}
	next := 0
	for _, tag := range other {
		if !slices.Contains(merged, tag) {
			for next < len(merged) && !slices.Contains(other, merged[next]) {
				next++
			}
			merged = slices.Insert(merged, next, tag)
		}
		next = slices.Index(merged, tag) + 1
	}
	return merged
}

// merge takes each attribute from the side that changed it. Without a base, all must be the same.
func (v columnVersions) merge() (serial.Column, error) {
	if v.ours == nil || v.theirs == nil {
		return *cmp.Or(v.ours, v.theirs).Column, nil
	}
	var disputed string
	type source struct {
		expression         string
		generated, virtual bool
	}
	c := *v.ours.Column
	c.SQLType = mergeAttribute(v, &disputed, "type", func(c *layout.Column) string { return c.SQLType })
	if disputed != "" && v.base != nil {
		if wide, ok := layout.JoinWidenings(v.base, v.ours, v.theirs); ok {
			c.SQLType, c.Encoding, disputed = wide.SQLType, wide.Encoding, ""
		}
	} else if c.SQLType == v.theirs.SQLType && (c.SQLType != v.ours.SQLType || v.base != nil && v.ours.Encoding == v.base.Encoding) {
		c.Encoding = v.theirs.Encoding // which a rewrite may have renewed for the same type
	}
	c.Name = mergeAttribute(v, &disputed, "name", func(c *layout.Column) string { return c.Name })
	c.Comment = mergeAttribute(v, &disputed, "comment", func(c *layout.Column) string { return c.Comment })
	c.OnUpdate = mergeAttribute(v, &disputed, "ON UPDATE", func(c *layout.Column) string { return c.OnUpdate })
	c.Nullable = mergeAttribute(v, &disputed, "NOT NULL", func(c *layout.Column) bool { return c.Nullable })
	c.Hidden = mergeAttribute(v, &disputed, "visibility", func(c *layout.Column) bool { return c.Hidden })
	c.AutoIncrement = mergeAttribute(v, &disputed, "AUTO_INCREMENT", func(c *layout.Column) bool { return c.AutoIncrement })
	from := mergeAttribute(v, &disputed, "default or formula",
		func(c *layout.Column) source { return source{c.Default, c.Generated, c.Virtual} })
	c.Default, c.Generated, c.Virtual = from.expression, from.generated, from.virtual
	if disputed != "" {
		return c, disagreement("disagree on the %s of column %s", disputed, v.ours.Name)
	}
	return c, nil
}

func mergeAttribute[T comparable](v columnVersions, disputed *string, name string, of func(*layout.Column) T) T {
	if v.base != nil {
		return mergePart(disputed, name, of(v.base), of(v.ours), of(v.theirs))
	} else if of(v.ours) != of(v.theirs) {
		*disputed = name
	}
	return of(v.ours)
}
