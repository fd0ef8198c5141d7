package tabledef

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine looks for the key of an AUTO_INCREMENT column by the exact spelling of its name, and takes a column's
// own name in another case for that of a second column.
func NameCase() hook.Correction {
	return hook.Correction{Name: "namecase", Syntax: spellKeysAsDeclared}
}

func spellKeysAsDeclared(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if spec, ok := node.(*sqlparser.TableSpec); ok && len(spec.Indexes) > 0 {
		declared := make(map[string]sqlparser.ColIdent)
		for _, column := range spec.Columns {
			declared[column.Name.Lowered()] = column.Name
		}
		for _, index := range spec.Indexes {
			for _, field := range index.Fields {
				if name, found := declared[field.Column.Lowered()]; found {
					field.Column = name
				}
			}
		}
	}
	return node, nil
}

// withRespeltColumns changes the case of a column's name by way of an interim name. If the column is to be
// AUTO_INCREMENT, that happens before it is redefined.
func (a Altered) withRespeltColumns(given []*sqlparser.DDL) (clauses []*sqlparser.DDL) {
	interim := sqlparser.NewColIdent("relaychain interim")
	for _, clause := range given {
		rename := func(from, to sqlparser.ColIdent) *sqlparser.DDL {
			return &sqlparser.DDL{
				Action: sqlparser.AlterStr, Table: clause.Table, Auth: clause.Auth,
				ColumnAction: sqlparser.RenameStr, Column: from, ToColumn: to,
			}
		}
		old := a.column(clause.Column.String()).Name
		isRedefined := slices.Contains([]string{sqlparser.ModifyStr, sqlparser.ChangeStr}, clause.ColumnAction)
		switch {
		case old == "":
		case clause.ColumnAction == sqlparser.RenameStr && clause.ToColumn.Equal(clause.Column):
			clauses = append(clauses, rename(clause.Column, interim))
			clause = rename(interim, clause.ToColumn)
		case isRedefined && definesCounter(clause):
			if name := clause.TableSpec.Columns[0].Name; name.EqualString(old) && name.String() != old {
				clauses = append(clauses, rename(clause.Column, interim), rename(interim, name))
			}
		}
		clauses = append(clauses, clause)
	}
	return clauses
}
