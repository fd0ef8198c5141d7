package table

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// The engine judges a new table as a whole, but of an altered one only the clause at hand, and a merge it never sees.
// These are its rules on parts that must go together. A table that broke one could not be loaded from its dump.

// fault is a rule that a column breaks, by itself or in an index.
type fault struct {
	tag  uint64
	rule string
	err  error
}

// CheckDefinition refuses a changed definition that CREATE TABLE would refuse. A fault that an earlier one has stays, so
// that its table can still be changed.
func CheckDefinition(ctx *sql.Context, next *layout.Layout, earlier ...*layout.Layout) (err error) {
	for _, found := range faultsOf(next) {
		isIt := func(known fault) bool { return known.tag == found.tag && known.rule == found.rule }
		if !slices.ContainsFunc(earlier, func(old *layout.Layout) bool { return slices.ContainsFunc(faultsOf(old), isIt) }) {
			return found.err
		}
	}
	for _, old := range earlier {
		if err = checkAgainstQueries(ctx, old, next); err == nil {
			break
		}
	}
	return err
}

func faultsOf(l *layout.Layout) (faults []fault) {
	for i := range l.Columns {
		if rule, err := columnFault(&l.Columns[i]); err != nil {
			faults = append(faults, fault{l.Columns[i].Tag, rule, err})
		}
	}
	for _, index := range l.Indexes {
		for part, at := range index.Declared {
			if rule, err := indexFault(index, part, &l.Columns[at]); err != nil {
				faults = append(faults, fault{l.Columns[at].Tag, rule, fmt.Errorf("index %s: %w", index.Name, err)})
			}
		}
	}
	return faults
}

func columnFault(c *layout.Column) (rule string, _ error) {
	switch typ := c.Codec.Type; {
	case c.AutoIncrement && !types.IsInteger(typ):
		return "counter's type", sql.ErrInvalidColumnSpecifier.New(c.Name)
	case c.AutoIncrement && c.Default != "" && c.Default != "NULL":
		return "counter's default", sql.ErrInvalidColumnDefaultValue.New(c.Name)
	case !c.Generated && !coerce.SuitsClock(coerce.DeclaredDefault(c.Default, typ), typ):
		return "default", sql.ErrInvalidColumnDefaultValue.New(c.Name)
	case c.OnUpdate != "" && (c.Generated || !coerce.SuitsClock(c.OnUpdate, typ)):
		return "on update", sql.ErrInvalidOnUpdate.New(c.Name)
	}
	return "", nil
}

// indexFault takes one part of an index.
func indexFault(index *layout.Index, part int, c *layout.Column) (rule string, _ error) {
	typ, prefix := c.Codec.Type, int64(0)
	if part < len(index.PrefixLengths) {
		prefix = int64(index.PrefixLengths[part])
	}
	text, isText := typ.(sql.StringType)
	_, isShape := typ.(sql.SpatialColumnType)
	switch {
	case c.SystemHidden || index.FullText || index.Vector:
	case index.Spatial && !isShape:
		return "spatial type", sql.ErrBadSpatialIdxCol.New()
	case index.Spatial && c.Nullable:
		return "spatial NULL", sql.ErrNullableSpatialIdx.New()
	case types.IsJSON(typ):
		return "document", sql.ErrJSONIndex.New(c.Name)
	case prefix > 0 && (!isText || prefix*text.CharacterSet().MaxLength() > text.MaxByteLength()):
		return "prefix", sql.ErrInvalidIndexPrefix.New(c.Name)
	case prefix > 0 && prefix*text.CharacterSet().MaxLength() > analyzer.MaxBytePrefix:
		return "long prefix", sql.ErrKeyTooLong.New()
	case prefix > 0 || !types.IsTextBlob(typ):
	case !index.Unique:
		return "no prefix", sql.ErrInvalidBlobTextKey.New(c.Name)
	case !text.Collation().Collation().IsCaseSensitive || !text.Collation().Collation().IsAccentSensitive:
		return "collation", sql.ErrCollationNotSupportedOnUniqueTextIndex.New()
	}
	return "", nil
}

// CheckActions takes a foreign key and a layout of its child. No stored formula may read a column that the key sets.
func CheckActions(key serial.ForeignKey, child *layout.Layout) error {
	actions := sql.ForeignKeyConstraint{OnUpdate: referentialAction(key.OnUpdate), OnDelete: referentialAction(key.OnDelete)}
	readsKey := func(c layout.Column) bool {
		return c.Generated && !c.Virtual && slices.ContainsFunc(key.Child.Tags, func(tag uint64) bool {
			at := child.ColumnByTag(tag)
			return at >= 0 && layout.Mentions(c.Default, child.Columns[at].Name)
		})
	}
	if !actions.AllowStoredGeneratedColumnReference() && slices.ContainsFunc(child.Columns, readsKey) {
		return sql.ErrStoredGeneratedColumnForeignKeyConflict.New()
	}
	return nil
}

// checkAltered is CheckDefinition with the table's foreign keys.
func (t *Table) checkAltered(ctx *sql.Context, old, next *layout.Layout) error {
	keys, err := t.Root.LoadForeignKeys(ctx, t.Root.ForeignKeys)
	for _, key := range keys {
		if err == nil && IsChild(key, t.name) && CheckActions(key, old) == nil {
			err = CheckActions(key, next)
		}
	}
	return cmp.Or(err, CheckDefinition(ctx, next, old))
}
