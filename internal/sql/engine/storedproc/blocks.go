package storedproc

import (
	"maps"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

// block has what one run of a BEGIN ... END has declared, by names in lower case.
type block struct {
	outer      *block
	statements sqlparser.Statements
	variables  map[string]*procedureVariable
	cursors    map[string]*cursor
	conditions map[string]*sqlparser.DeclareCondition
	handlers   []*sqlparser.DeclareHandler
	// handling is set in the block of a handler's statement, to which the handlers of the outer one do not apply.
	handling error
}

func newBlock(outer *block) *block {
	return &block{
		outer: outer, variables: map[string]*procedureVariable{}, cursors: map[string]*cursor{},
		conditions: map[string]*sqlparser.DeclareCondition{},
	}
}

// declared finds the innermost of a name, or nil.
func declared[T any](in *block, name string, kind func(*block) map[string]*T) *T {
	for ; in != nil; in = in.outer {
		if found := kind(in)[strings.ToLower(name)]; found != nil {
			return found
		}
	}
	return nil
}

func (b *block) variable(name string) *procedureVariable {
	return declared(b, name, func(b *block) map[string]*procedureVariable { return b.variables })
}

func (b *block) condition(name string) *sqlparser.DeclareCondition {
	return declared(b, name, func(b *block) map[string]*sqlparser.DeclareCondition { return b.conditions })
}

func (b *block) typeOf(name string) (sql.Type, coerce.Bounds) {
	if v := b.variable(name); v != nil {
		return v.typ, v.bounds
	}
	return nil, ""
}

// assign gives a row to variables, of which some may be the user's.
func (b *block) assign(ctx *sql.Context, names []string, schema sql.Schema, row sql.Row) (err error) {
	for i, name := range names {
		if users, isUsers := strings.CutPrefix(name, "@"); isUsers {
			err = typing.SetUserVariable(ctx, users, row[i], schema[i].Type)
		} else if v := b.variable(name); v != nil {
			err = v.set(ctx, row[i], scalar.SourceTypeOf(schema[i]))
		} else {
			const erUndeclaredVariable = 1327
			err = mysql.NewSQLError(erUndeclaredVariable, "42000", "the procedure has no variable %s", name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type procedureVariable struct {
	name   string
	typ    sql.Type
	bounds coerce.Bounds
	value  any
}

func (r *procedureRun) newVariable(name string, declared *sqlparser.ColumnType) (*procedureVariable, error) {
	typ, err := naming.DeclaredType(declared, r.collation)
	if err != nil {
		return nil, err
	}
	return &procedureVariable{name: name, typ: typ, bounds: tabledef.DeclaredBounds(declared, typ)}, nil
}

// set converts a value as a column of the variable's type would. One that does not fit leaves NULL.
func (v *procedureVariable) set(ctx *sql.Context, value any, from sql.Type) error {
	fitted, err := scalar.Destination{Name: v.name, Type: v.typ, Row: 1}.Fit(ctx, value, from)
	if err == nil {
		fitted, err = v.bounds.Fit(fitted, v.typ)
	}
	if v.value = nil; err == nil {
		v.value = fitted
	}
	return err
}

// compute gives a variable the value of an expression. As in MySQL an error leaves NULL, unless a table is missing.
func (r *procedureRun) compute(in *block, v *procedureVariable, e *sqlparser.Expr) error {
	found, err := r.evaluate(in, e)
	if err == nil {
		return v.set(r.ctx, found.rows[0][0], scalar.SourceTypeOf(found.schema[0]))
	}
	if r.host.Condition(err).Num != mysql.ERNoSuchTable {
		v.value = nil
	}
	return err
}

func (r *procedureRun) declare(in *block, statement *sqlparser.Declare) error {
	switch {
	case statement.Condition != nil:
		in.conditions[strings.ToLower(statement.Condition.Name)] = statement.Condition
	case statement.Cursor != nil:
		in.cursors[strings.ToLower(statement.Cursor.Name)] = &cursor{query: statement.Cursor.SelectStmt, home: in}
	case statement.Handler != nil:
		return in.addHandler(statement.Handler)
	case statement.Variables != nil:
		return r.declareVariables(in, statement.Variables)
	}
	return nil
}

// declareVariables computes the default anew for each, and gives each failure to the handlers of the outer blocks.
func (r *procedureRun) declareVariables(in *block, declaration *sqlparser.DeclareVariables) error {
	added := make(map[string]*procedureVariable) // which the default does not see
	for _, name := range declaration.Names {
		v, err := r.newVariable(name.String(), &declaration.VarType)
		if err != nil {
			return fatal{err}
		}
		if added[name.Lowered()] = v; declaration.VarType.Default != nil {
			if err := r.handle(in, r.compute(in, v, &declaration.VarType.Default)); err != nil {
				return err
			}
		}
	}
	maps.Copy(in.variables, added)
	return nil
}

type cursor struct {
	query sqlparser.SelectStatement
	// home has the variables that the query reads.
	home *block
	// unread is nil while the cursor is closed.
	unread *resultSet
}

// cursor finds one that is open, or one that is closed.
func (b *block) cursor(name string, open bool) (*cursor, error) {
	const erAlreadyOpen, erNotOpen, state = 1325, 1326, "24000"
	switch c := declared(b, name, func(b *block) map[string]*cursor { return b.cursors }); {
	case c == nil:
		return nil, sql.ErrCursorNotFound.New(name)
	case open && c.unread == nil:
		return nil, mysql.NewSQLError(erNotOpen, state, "cursor %s is not open", name)
	case !open && c.unread != nil:
		return nil, mysql.NewSQLError(erAlreadyOpen, state, "cursor %s is already open", name)
	default:
		return c, nil
	}
}

func (r *procedureRun) open(in *block, name string) error {
	c, err := in.cursor(name, false)
	if err != nil {
		return err
	}
	_, found, err := r.selected(c.home, c.query)
	if err == nil {
		c.unread = found
	}
	return err
}

func (r *procedureRun) fetch(in *block, statement *sqlparser.FetchCursor) error {
	c, err := in.cursor(statement.Name, true)
	switch {
	case err != nil:
		return err
	case len(c.unread.schema) != len(statement.Variables):
		return sql.ErrFetchIncorrectCount.New()
	case len(c.unread.rows) == 0:
		return errNoData
	}
	row := c.unread.rows[0]
	c.unread.rows = c.unread.rows[1:]
	return in.assign(r.ctx, statement.Variables, c.unread.schema, row)
}

func closeCursor(in *block, name string) error {
	c, err := in.cursor(name, true)
	if err == nil {
		c.unread = nil
	}
	return err
}
