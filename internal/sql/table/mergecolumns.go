package table

import (
	"cmp"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// columnVersions is one column on the base, ours and theirs. It is nil where a side lacks it.
type columnVersions [3]*layout.Column

func (v *columnVersions) isDropped() bool { return v[0] != nil && (v[1] == nil || v[2] == nil) }

// tag is the one that the column has in the result.
func (v *columnVersions) tag() uint64 {
	if slices.Contains(v[:], nil) {
		return cmp.Or(v[:]...).Tag
	}
	tag, _ := threeWay(v[0].Tag, v[1].Tag, v[2].Tag)
	return tag
}

// find takes the tag that a column has on one side.
func (s *schemaMerger) find(side int, tag uint64) *columnVersions {
	for _, v := range s.columns {
		if v[side] != nil && v[side].Tag == tag {
			return v
		}
	}
	return nil
}

func (s *schemaMerger) pairColumns() {
	for side, l := range s.sides {
		for i, column := range l.Columns {
			if s.find(side, column.Tag) != nil {
				continue
			}
			v := new(columnVersions)
			for later := side; later < len(s.sides); later++ {
				other := s.sides[later]
				if at := sameColumn(l, i, other); at >= 0 && s.find(later, other.Columns[at].Tag) == nil {
					v[later] = &other.Columns[at]
				}
			}
			s.columns = append(s.columns, v)
		}
	}
}

// checkPairing refuses a result in which the rows would not go to the columns that were paired.
func (s *schemaMerger) checkPairing(result *layout.Layout) error {
	for side, l := range s.sides {
		for i, column := range l.Columns {
			v, at := s.find(side, column.Tag), sameColumn(l, i, result)
			if v.isDropped() != (at < 0) || at >= 0 && (result.Columns[at].Tag != v.tag() || sameColumn(result, at, l) != i) {
				return schemaClashf("the sides have given the name %s to different columns", column.Name)
			}
		}
	}
	for i, column := range result.Columns {
		if result.ColumnByTag(column.Tag) != i {
			return schemaClashf("column %s cannot be told from another that had its name", column.Name)
		}
	}
	return nil
}

func (s *schemaMerger) mergeColumns() (columns []serial.Column, _ error) {
	for _, v := range s.columns {
		if kept := cmp.Or(v[1], v[2]); v.isDropped() && kept != nil && isRedefined(v[0], kept) {
			return nil, schemaClashf("one side dropped column %s, and the other changed its definition", v[0].Name)
		}
	}
	for _, v := range s.mergedOrder() {
		column, err := v.merge()
		if err != nil {
			return nil, err
		}
		columns = append(columns, column)
	}
	return columns, nil
}

// isRedefined passes over formulas, whose text follows the names of other columns.
func isRedefined(was, is *layout.Column) bool {
	return was.Name != is.Name || was.SQLType != is.SQLType || was.Nullable != is.Nullable ||
		!was.Generated && was.Default != is.Default
}

// mergedOrder is that of ours, unless only theirs has moved columns. A column that the other side added follows the one
// that it follows there, and any that were added at that place.
func (s *schemaMerger) mergedOrder() []*columnVersions {
	var orders, old [3][]*columnVersions
	for side, l := range s.sides {
		for _, column := range l.Columns {
			if v := s.find(side, column.Tag); !v.isDropped() {
				orders[side] = append(orders[side], v)
			}
		}
		old[side] = slices.DeleteFunc(slices.Clone(orders[side]), func(v *columnVersions) bool { return v[0] == nil })
	}
	merged, other := orders[1], orders[2]
	if slices.Equal(old[1], old[0]) && !slices.Equal(old[2], old[0]) {
		merged, other = other, merged
	}
	next := 0
	for _, v := range other {
		if !slices.Contains(merged, v) {
			for next < len(merged) && !slices.Contains(other, merged[next]) {
				next++
			}
			merged = slices.Insert(merged, next, v)
		}
		next = slices.Index(merged, v) + 1
	}
	return merged
}

// merge takes each attribute from the side that changed it. Of a column that both added, all must be the same.
func (v *columnVersions) merge() (serial.Column, error) {
	base, ours, theirs := v[0], v[1], v[2]
	if ours == nil || theirs == nil {
		return *cmp.Or(ours, theirs).Column, nil
	}
	var disputed string
	type source struct {
		expression         string
		generated, virtual bool
	}
	c := *ours.Column
	c.Tag = v.tag()
	c.SQLType = mergeAttribute(v, &disputed, "type", func(c *layout.Column) string { return c.SQLType })
	if disputed != "" && base != nil {
		if wide, ok := layout.JoinWidenings(base, ours, theirs); ok {
			c.SQLType, c.Encoding, disputed = wide.SQLType, wide.Encoding, ""
		}
	} else if c.SQLType == theirs.SQLType && (c.SQLType != ours.SQLType || base != nil && ours.Encoding == base.Encoding) {
		c.Encoding = theirs.Encoding // which a rewrite may have renewed for the same type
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
		return c, schemaClashf("both sides changed its schema, and disagree on the %s of column %s", disputed, ours.Name)
	}
	return c, nil
}

func mergeAttribute[T comparable](v *columnVersions, disputed *string, name string, of func(*layout.Column) T) T {
	if v[0] != nil {
		return mergePart(disputed, name, of(v[0]), of(v[1]), of(v[2]))
	} else if of(v[1]) != of(v[2]) {
		*disputed = name
	}
	return of(v[1])
}
