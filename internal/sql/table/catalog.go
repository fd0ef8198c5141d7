package table

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// IsSystemTable reports whether Dolt keeps the name for itself.
func IsSystemTable(name string) bool {
	const prefix = "dolt_"
	return len(name) >= len(prefix) && strings.EqualFold(name[:len(prefix)], prefix)
}

// checkNewName refuses a name that is taken, or that Dolt would not accept.
func (r *Root) checkNewName(ctx *sql.Context, name string) error {
	if IsSystemTable(name) {
		return fmt.Errorf("invalid table name %s: names that start with dolt_ are reserved", name)
	}
	unfit := func(r rune) bool { return r == 0 || r > 0xffff }
	if name == "" || unicode.IsSpace(rune(name[len(name)-1])) || strings.ContainsFunc(name, unfit) {
		return sql.ErrInvalidIdentifier.New(name)
	}
	_, existing, err := r.Find(ctx, name)
	if existing != nil {
		return sql.ErrTableAlreadyExists.New(name)
	} else if err != nil {
		return err
	}
	if _, isView, err := r.GetViewDefinition(ctx, name); !isView {
		return err
	}
	return sql.ErrTableAlreadyExists.New(name)
}

// CreateTable implements sql.TableCreator.
func (r *Root) CreateTable(
	ctx *sql.Context, name string, schema sql.PrimaryKeySchema, collation sql.CollationID, comment string,
) error {
	if err := r.MakeWritable(); err != nil {
		return err
	}
	if err := r.checkNewName(ctx, name); err != nil {
		return err
	}
	if collation == sql.Collation_Unspecified {
		collation = r.GetCollation(ctx)
	}
	definition := &layout.Definition{Collation: collation, Comment: comment}
	for _, column := range schema.Schema {
		added, err := layout.NewColumn(ctx, column, definition.NewTag(name, column))
		if err != nil {
			return err
		}
		definition.Columns = append(definition.Columns, layout.Undumped(added))
	}
	for _, position := range schema.PkOrdinals {
		definition.PrimaryKey = append(definition.PrimaryKey, definition.Columns[position].Tag)
	}
	l, err := definition.Build()
	if err != nil {
		return err
	}
	if err := cmp.Or(CheckFormulaOrder(l), checkAgainstQueries(ctx, nil, l)); err != nil {
		return err
	}
	if err := r.Store.Counters.Restart(ctx, name, countedTag(l)); err != nil {
		return err
	}
	return r.redefine(ctx, name, EmptyContents(l))
}

// CreateIndexedTable implements sql.IndexedTableCreator.
func (r *Root) CreateIndexedTable(
	ctx *sql.Context, name string, schema sql.PrimaryKeySchema, key sql.IndexDef, collation sql.CollationID,
	comment string,
) error {
	if err := refusePrefixes(key.Columns); err != nil {
		return err
	}
	return r.CreateTable(ctx, name, schema, collation, comment)
}

// refusePrefixes guards a primary key, which must hold its columns whole.
func refusePrefixes(columns []sql.IndexColumn) error {
	for _, column := range columns {
		if column.Length > 0 {
			return sql.ErrUnsupportedIndexPrefix.New(column.Name)
		}
	}
	return nil
}

// take removes a table, and returns it.
func (r *Root) take(ctx *sql.Context, name string) (*Contents, error) {
	stored, table, err := r.Find(ctx, name)
	if err != nil {
		return nil, err
	} else if table == nil {
		return nil, sql.ErrTableNotFound.New(name)
	}
	if err := r.checkWritable(ctx, stored, table); err != nil {
		return nil, err
	}
	// Another table with the same schema may take the name, which a replay could not tell from a change of rows.
	r.LockTable(stored)
	r.Set(stored, nil)
	return table, nil
}

// DropTable implements sql.TableDropper. The table's definition need not be readable.
func (r *Root) DropTable(ctx *sql.Context, name string) error {
	if err := r.dropTriggersOn(ctx, name); err != nil {
		return err
	}
	if stored, _, err := r.Find(ctx, name); IsBadDefinition(err) {
		if err := r.checkWritable(ctx, stored, nil); err != nil {
			return err
		}
		r.Set(stored, nil)
	} else if _, err := r.take(ctx, name); err != nil {
		return err
	}
	return r.dropForeignKeysOf(ctx, name)
}

// RenameTable implements sql.TableRenamer.
func (r *Root) RenameTable(ctx *sql.Context, oldName, newName string) error {
	before := r.Version
	table, err := r.take(ctx, oldName)
	if err != nil {
		return err
	}
	if err := r.checkNewName(ctx, newName); err != nil {
		r.Version = before
		return err
	}
	if table.Layout.AutoIncrement >= 0 {
		if next, err := r.Store.Counters.PassOn(ctx, oldName); err != nil {
			r.Version = before
			return err
		} else if next > table.AutoIncrement {
			table = table.Copy()
			table.AutoIncrement = next
		}
	}
	if err := r.Store.Counters.Restart(ctx, newName, 0); err != nil {
		r.Version = before
		return err
	}
	if err := r.renameInForeignKeys(ctx, oldName, newName); err != nil {
		return err
	}
	return r.redefine(ctx, newName, table)
}
