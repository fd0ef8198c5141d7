package hook

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// Correction mends one fault. All its hooks are optional, and a statement passes them in the order of the fields.
// A hook sees every node of its kind, so it should begin with a switch on the node's type.
type Correction struct {
	// Name is that of the fault's file.
	Name string
	// Globals changes global variables of the engine, once.
	Globals func()

	// Tokens restates syntax that the parser lacks. It is called only for a statement that did not parse, and returns
	// its argument if it finds nothing.
	Tokens func(tokens []lex.Token) ([]lex.Token, error)
	// Syntax sees each parsed node after its children. It returns the node, which it may have changed, or another that
	// fits the same place. The texts of views, checks and defaults pass it too.
	Syntax func(node sqlparser.SQLNode) (sqlparser.SQLNode, error)
	// Definition may change a check, a default or a generated column, whether new or stored. These are evaluated
	// outside the nodes of a plan, where Expression does not see them.
	Definition func(definition sqlparser.SQLNode)
	// Statement is like Syntax for a whole statement, whose nodes have all passed Syntax.
	Statement func(statement sqlparser.Statement) (sqlparser.Statement, error)

	// Functions replace the engine's of the same names, or are added to them.
	Functions []sql.Function
	// WrapFunction may put something around any function, after all Functions are in place.
	WrapFunction func(sql.Function) sql.Function

	// Plan rewrites a whole plan before the optimizer, and sees each subquery again. The engine hurries a
	// simple INSERT, UPDATE or DELETE of one table past it, unless PlansSimpleWrites is set.
	Plan              analyzer.RuleFunc
	PlansSimpleWrites bool
	// Rules wraps rules of the optimizer, by the names that their ids print as.
	Rules map[string]func(analyzer.RuleFunc) analyzer.RuleFunc

	// Expression rewrites an expression of a node that is about to run, after its children. Indexes have been chosen by
	// then. It must leave alone what it has returned.
	Expression transform.ExprFunc
	// Node rewrites a node that is about to run, before its children. It must leave alone what it has returned.
	Node transform.NodeFunc
	// Iterator runs a node in the engine's place, once nothing rewrites it any more. It returns nil for other nodes.
	Iterator func(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error)
}

var (
	corrections []Correction
	// hooks has, for each hook on a hot path, only the corrections that use it.
	hooks struct{ syntax, expression, node, iterator []*Correction }
)

// Install makes the corrections take effect, in the order given, and changes the engine's globals.
func Install(ordered []Correction) {
	corrections = ordered
	for _, c := range using(func(c *Correction) bool { return c.Globals != nil }) {
		c.Globals()
	}
	hooks.syntax = using(func(c *Correction) bool { return c.Syntax != nil })
	hooks.expression = using(func(c *Correction) bool { return c.Expression != nil })
	hooks.node = using(func(c *Correction) bool { return c.Node != nil })
	hooks.iterator = using(func(c *Correction) bool { return c.Iterator != nil })
	installFunctions()
	analyzer.AlwaysBeforeDefault = append(analyzer.AlwaysBeforeDefault,
		analyzer.Rule{Id: FirstRuleID, Apply: planSimpleWrite})
}

func using(uses func(*Correction) bool) (found []*Correction) {
	for i := range corrections {
		if uses(&corrections[i]) {
			found = append(found, &corrections[i])
		}
	}
	return found
}

// EngineFunctions are the engine's own, by name, as Dolt has them.
var EngineFunctions = function.NewRegistry()

// installFunctions changes the engine's global list, since stored defaults and checks know no other.
func installFunctions() {
	owners := make(map[string]string)
	for _, c := range corrections {
		for _, f := range c.Functions {
			name := f.FunctionName()
			if owner, taken := owners[name]; taken {
				panic(fmt.Sprintf("both %s and %s define the function %s", owner, c.Name, name))
			}
			owners[name] = c.Name
			isNamesake := func(old sql.Function) bool { return old.FunctionName() == name }
			function.BuiltIns = append(slices.DeleteFunc(function.BuiltIns, isNamesake), f)
		}
	}
	for _, c := range using(func(c *Correction) bool { return c.WrapFunction != nil }) {
		for i, f := range function.BuiltIns {
			function.BuiltIns[i] = c.WrapFunction(f)
		}
	}
}

// DefinesFunction reports whether a function is one of ours, and not the engine's.
func DefinesFunction(name string) bool {
	return slices.ContainsFunc(corrections, func(c Correction) bool {
		return slices.ContainsFunc(c.Functions, func(own sql.Function) bool { return own.FunctionName() == name })
	})
}

// Session is what corrections need to know of one of our sessions.
type Session interface {
	// Statement returns the one that is running.
	Statement() sqlparser.Statement
	// RestateView is given each stored view that the planner parses. It may change the syntax, which is used once.
	RestateView(ctx *sql.Context, text string, view *sqlparser.DDL) error
	// TakeResultNotes returns the place for the notes on the result's columns, once for each query. The first plan that a
	// hook sees is the whole query's, and the later ones are its subqueries'.
	TakeResultNotes() *ResultNotes
	// ViewMentions reports whether a view that the statement reads has some lower-case text in its definition.
	ViewMentions(text string) bool
	// Catalog has the databases and tables as the running statement sees them.
	Catalog() sql.Catalog
	// PlanAgain keeps the views that are read until done is called from counting against the statement twice.
	PlanAgain() (done func())
}

// StatementOf gives the one that is running, or nil outside our sessions.
func StatementOf(ctx *sql.Context) sqlparser.Statement {
	if ctx != nil {
		if session, ours := ctx.Session.(Session); ours {
			return session.Statement()
		}
	}
	return nil
}

// Defining is the session under which a table's checks, defaults and formulas are built.
type Defining interface{ BuildsDefinitions() }

// IsDefining tells a correction to leave an expression's value as it was. Rows and keys have been stored by that value.
func IsDefining(ctx *sql.Context) bool {
	if ctx == nil {
		return false
	}
	_, defines := ctx.Session.(Defining)
	return defines
}

// ResultNotes say what the engine's schema does not of each column of a result. Either list may be empty.
type ResultNotes struct {
	// Bounds has the places of computed floats.
	Bounds []coerce.Bounds
	// Behind has the columns of tables that the results are: see naming.ColumnsBehind.
	Behind []*sql.Column
}

// Unsupported is the error that refuses a construct.
func Unsupported(format string, args ...any) error {
	return mysql.NewSQLError(mysql.ERNotSupportedYet, "42000", format, args...)
}
