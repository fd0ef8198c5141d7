package tabledef

import (
	"cmp"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/base/set"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine plans all clauses of an ALTER TABLE at once, and does not foresee where the earlier ones leave the
// columns, or under which names. A later clause then copies values into the wrong column.
func TangledClauses() hook.Correction {
	return hook.Correction{Name: "altersteps", Statement: refuseTangledClauses}
}

// AlterPlan is an ALTER TABLE as statements that the engine gets right, to be run in turn.
type AlterPlan struct {
	// EndsCounter is set if the AUTO_INCREMENT column must first become a plain one.
	EndsCounter bool
	// CountsOn is set if that column stays. A new AUTO_INCREMENT column then begins where it has stopped.
	CountsOn bool
	// Early come before a CONVERT TO, and Late after it. Together they are at least one.
	Early, Late []*sqlparser.AlterTable

	replaced map[string]string
	moves    []*sqlparser.DDL
}

// OnlyMoves reports whether a step does nothing but move a column. The engine must then see no foreign key.
func (p AlterPlan) OnlyMoves(step *sqlparser.AlterTable) bool {
	return len(step.Statements) == 1 && slices.Contains(p.moves, step.Statements[0])
}

// withLinkedMoves moves a foreign key's column in a clause of its own, once it is redefined. The engine would compare
// its new type with that of the column after which it goes.
func (a Altered) withLinkedMoves(given []*sqlparser.DDL) (clauses, moves []*sqlparser.DDL) {
	for _, clause := range given {
		isLinked := func(link TableKey) bool { return slices.ContainsFunc(link.Columns, clause.Column.EqualString) }
		if clause.ColumnAction == sqlparser.AddStr || clause.ColumnOrder == nil || clause.ColumnOrder.First ||
			!slices.ContainsFunc(a.Links, isLinked) {
			clauses = append(clauses, clause)
			continue
		}
		inPlace, move := *clause, *clause
		inPlace.ColumnOrder = nil
		move.ColumnAction, move.ConstraintAction, move.Column = sqlparser.ModifyStr, "", clause.TableSpec.Columns[0].Name
		move.TableSpec = &sqlparser.TableSpec{Columns: clause.TableSpec.Columns}
		clauses, moves = append(clauses, &inPlace, &move), append(moves, &move)
	}
	return clauses, moves
}

// AlterSteps cuts an ALTER TABLE into steps.
func AlterSteps(alter *sqlparser.AlterTable, table Altered) (AlterPlan, error) {
	p := table.phases(alter.Table, withConstraintClauses(withUniqueClauses(alter)))
	if err := cmp.Or(table.refuseSecondPrimaryKey(p), refuseSecondChange(alter.Statements)); err != nil {
		return AlterPlan{}, err
	}
	counter, _ := table.counter()
	in := &interims{table: alter.Table}
	standIns := table.standIns(p, in)
	forCounter, changes := table.withNewCounter(p, in)
	changes, moves := table.withLinkedMoves(changes)
	steps := func(runs ...[]*sqlparser.DDL) (steps []*sqlparser.AlterTable) {
		for _, run := range runs {
			steps = append(steps, plannedApart(alter, run)...)
		}
		return steps
	}
	plan := AlterPlan{
		EndsCounter: table.endsCounter(p),
		CountsOn:    !p.dropsColumn(counter),
		Early:       steps(p.constraintDrops, standIns, p.indexDrops, forCounter, p.primaryDrops),
		Late:        steps(changes, table.withNamedExpressions(p), in.drops, p.constraints, p.renames),
		replaced:    table.replacedBy(p, in),
		moves:       moves,
	}
	if plan.Early == nil && plan.Late == nil {
		plan.Late = []*sqlparser.AlterTable{alter}
	}
	return plan, nil
}

// refuseSecondChange does as MySQL. The type in between would be in no commit, so a merge could not know of it.
func refuseSecondChange(clauses []*sqlparser.DDL) error {
	var changed set.Of[string]
	for _, c := range clauses {
		if c.ColumnAction != sqlparser.ModifyStr && c.ColumnAction != sqlparser.ChangeStr {
			continue
		} else if changed[c.Column.Lowered()] {
			return mysql.NewSQLError(mysql.ERBadFieldError, "42S22", "column %s is changed twice; use two statements", c.Column.String())
		}
		changed.Add(c.Column.Lowered())
	}
	return nil
}

func plannedApart(alter *sqlparser.AlterTable, clauses []*sqlparser.DDL) (steps []*sqlparser.AlterTable) {
	for len(clauses) > 0 {
		count := 1
		for count < len(clauses) && !needsNewPlan(clauses[:count], clauses[count]) {
			count++
		}
		step := *alter
		step.Statements, clauses = clauses[:count], clauses[count:]
		steps = append(steps, &step)
	}
	return steps
}

// needsNewPlan plans each clause for the columns as they then are. Only its index and its first value stay with an
// AUTO_INCREMENT column, which is not valid without an index.
func needsNewPlan(earlier []*sqlparser.DDL, clause *sqlparser.DDL) bool {
	changesColumn := func(c *sqlparser.DDL) bool { // an index on an expression adds a hidden one
		return c.ColumnAction != "" || c.DefaultSpec != nil || addsIndex(c) && indexesExpression(c.IndexSpec.Fields)
	}
	adds := func(c *sqlparser.DDL) bool {
		return c.ColumnAction == sqlparser.AddStr && c.TableSpec.Columns[0].Name.Equal(clause.Column)
	}
	if clause.ColumnAction != sqlparser.AddStr && slices.ContainsFunc(earlier, adds) {
		return false // for the engine to refuse, since the clause means a column that was there before
	}
	if last := earlier[len(earlier)-1]; definesCounter(last) && (addsIndex(clause) || clause.AutoIncSpec != nil) {
		return false
	}
	return slices.ContainsFunc(earlier, changesColumn) || changesColumn(clause)
}

// withCollationFirst makes the table's new default hold for every column that the statement defines.
func withCollationFirst(clauses []*sqlparser.DDL) []*sqlparser.DDL {
	first, others := syntax.SplitClauses(clauses, func(c *sqlparser.DDL) bool { return c.AlterCollationSpec != nil })
	return append(first, others...)
}

// withUniqueClauses moves the word UNIQUE from a column's definition to a clause of its own. The engine would give the
// index the column's name even if that is taken.
func withUniqueClauses(alter *sqlparser.AlterTable) (clauses []*sqlparser.DDL) {
	for _, clause := range alter.Statements {
		if clause.TableSpec == nil || len(clause.TableSpec.Columns) != 1 ||
			!slices.Contains(uniqueOptions(), clause.TableSpec.Columns[0].Type.KeyOpt) {
			clauses = append(clauses, clause)
			continue
		}
		plain, spec, column := *clause, *clause.TableSpec, *clause.TableSpec.Columns[0]
		plain.TableSpec, spec.Columns, column.Type.KeyOpt = &spec, []*sqlparser.ColumnDefinition{
			&column,
		}, syntax.KeyOption(
			"",
		)
		unique := sqlparser.IndexSpec{Action: sqlparser.CreateStr, Type: sqlparser.UniqueStr}
		clauses = append(clauses, &plain, indexClause(clause.Table, unique, column.Name))
	}
	return clauses
}

// withConstraintClauses gives a clause of its own to a CHECK or a REFERENCES in a column's definition, where the parser
// has not done so.
func withConstraintClauses(given []*sqlparser.DDL) (clauses []*sqlparser.DDL) {
	for _, clause := range given {
		clauses = append(clauses, clause)
		if clause.ColumnAction == "" || clause.TableSpec == nil || len(clause.TableSpec.Columns) != 1 {
			continue
		}
		add := func(constraint *sqlparser.ConstraintDefinition) {
			clauses = append(clauses, &sqlparser.DDL{
				Action: sqlparser.AlterStr, ConstraintAction: sqlparser.AddStr, Table: clause.Table,
				TableSpec: &sqlparser.TableSpec{Constraints: []*sqlparser.ConstraintDefinition{constraint}},
			})
		}
		column := clause.TableSpec.Columns[0]
		if clause.ConstraintAction == "" {
			for _, check := range clause.TableSpec.Constraints {
				add(check)
			}
		}
		if reference := column.Type.ForeignKeyDef; reference != nil {
			key := *reference
			key.Source = sqlparser.Columns{column.Name}
			add(&sqlparser.ConstraintDefinition{Details: &key})
		}
	}
	return clauses
}

var uniqueOptions = sync.OnceValue(func() []sqlparser.ColumnKeyOption {
	return []sqlparser.ColumnKeyOption{syntax.KeyOption("UNIQUE"), syntax.KeyOption("UNIQUE KEY")}
})

// refuseTangledClauses keeps the steps from acting on a column under its new name. In MySQL a clause means the column
// that had the name before the statement.
func refuseTangledClauses(statement sqlparser.Statement) (sqlparser.Statement, error) {
	alter, ok := statement.(*sqlparser.AlterTable)
	if !ok {
		return statement, nil
	}
	var newNames []sqlparser.ColIdent
	for _, clause := range alter.Statements {
		if clause.ColumnAction != sqlparser.AddStr && slices.ContainsFunc(newNames, clause.Column.Equal) {
			return nil, hook.Unsupported(
				"an ALTER TABLE cannot both give a column the name %s and change a column of that "+
					"name; use two statements",
				clause.Column.String(),
			)
		}
		if name := givenName(clause); !name.IsEmpty() && clause.ColumnAction != sqlparser.AddStr {
			newNames = append(newNames, name)
		}
	}
	return statement, nil
}

// AddedColumns names those that the session's statement adds, if it is an ALTER TABLE.
func AddedColumns(ctx *sql.Context) (names []string) {
	for _, clause := range alterClauses(ctx) {
		if clause.ColumnAction == sqlparser.AddStr {
			names = append(names, givenName(clause).Lowered())
		}
	}
	return names
}

func alterClauses(ctx *sql.Context) []*sqlparser.DDL {
	if session, ours := ctx.Session.(hook.Session); ours {
		if alter, ok := session.Statement().(*sqlparser.AlterTable); ok {
			return alter.Statements
		}
	}
	return nil
}
