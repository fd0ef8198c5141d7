package merge

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Columns are those of one version of a table. They are zero where it does not exist.
type Columns struct{ sql.PrimaryKeySchema }

// Columns describes the side's rows.
func (s DiffSide) Columns(ctx *sql.Context) Columns {
	if s.Layout == nil {
		return Columns{}
	}
	schema := layout.InSessionZone(ctx, s.Layout.Schema("", s.Name))
	return Columns{sql.PrimaryKeySchema{Schema: schema, PkOrdinals: s.Layout.Primary.Declared}}
}

// IsKeyless is false of a table that does not exist.
func (c Columns) IsKeyless() bool { return c.Schema != nil && len(c.PkOrdinals) == 0 }

// Key returns the columns of the primary key, in its order.
func (c Columns) Key() (key sql.Schema) {
	for _, position := range c.PkOrdinals {
		key = append(key, c.Schema[position])
	}
	return key
}

// Into returns what shows a row under other columns, which are matched by name. A column is NULL if the row lacks it,
// and also, with a warning, if its value does not fit the other type. No row at all gives only NULLs.
func (c Columns) Into(shown sql.Schema) func(*sql.Context, sql.Row) sql.Row {
	positions, retyped := make([]int, len(shown)), make([]bool, len(shown))
	for i, column := range shown {
		positions[i] = c.IndexOfColName(column.Name)
		retyped[i] = positions[i] >= 0 && !sameType(c.Schema[positions[i]].Type, column.Type)
	}
	return func(ctx *sql.Context, row sql.Row) sql.Row {
		values := make(sql.Row, len(shown))
		for i, position := range positions {
			if row == nil || position < 0 || row[position] == nil {
				continue
			}
			values[i] = row[position]
			if retyped[i] {
				values[i] = retype(ctx, values[i], c.Schema[position].Type, shown[i])
			}
		}
		return values
	}
}

func sameType(a, b sql.Type) bool { return a.String() == b.String() }

// converted goes by way of text, in which a member of an ENUM is its name and not its number. But a text would be taken for
// the place of a member, or for the bytes of a BIT.
func converted(ctx *sql.Context, value any, from sql.Type, to *sql.Column) (_ any, fits bool) {
	var err error
	if (types.IsBit(from) || types.IsBit(to.Type)) && !coerce.IsMember(from) && !coerce.IsMember(to.Type) {
		value, err = tabledef.Modified(ctx, value, from, to.Name, to.Type)
	} else if text, printErr := from.SQL(ctx, nil, value); printErr != nil ||
		coerce.IsMember(to.Type) && !coerce.HasMembers(ctx, to.Type, text.ToString()) {
		return nil, false
	} else {
		value = text.ToString()
	}
	if err != nil {
		return nil, false
	}
	value, fit, err := to.Type.Convert(ctx, value)
	return value, err == nil && fit == sql.InRange
}

func retype(ctx *sql.Context, value any, from sql.Type, to *sql.Column) any {
	if value, fits := converted(ctx, value, from, to); fits {
		return value
	}
	ctx.Warn(mysql.ERTruncatedWrongValue,
		"an earlier value of %s does not fit its present type, and is shown as NULL", to.Name)
	return nil
}
