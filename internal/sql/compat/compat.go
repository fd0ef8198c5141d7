// Package compat corrects what go-mysql-server, called the engine here, answers differently from MySQL.
//
// Each fault has one file, which registers a Correction, and one test, which fails once the engine no longer needs it
// (see package compattest). A correction either gives MySQL's answer or refuses the statement. It never takes
// the text of a statement for its meaning, and never reads the engine's private fields.
//
// To add or mend a SQL function, put it in the Functions of a Correction, as textfunctions.go does.
//
// The files whose names begin with "hook" are the mechanism. Before any hook, misread.go restates the few spellings
// that the parser would lose. For a statement that does not parse, barenames.go quotes what the parser does not take
// for a name, and if nothing helps, lackedsyntax.go names the construct.
package compat

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// Correction mends one fault. All its hooks are optional, and a statement passes them in the order of the fields.
// A hook sees every node of its kind, so it should begin with a switch on the node's type.
type Correction struct {
	// Name is that of the fault's file.
	Name string
	// Order ranks the corrections that use the same hook, lowest first. Those of one rank go by name.
	Order int

	// Tokens restates syntax that the parser lacks. It is called only for a statement that did not parse, and returns
	// its argument if it finds nothing.
	Tokens func(tokens []Token) ([]Token, error)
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

// Most corrections have the Order 0. Each of these relies on the ones before it.
const (
	orderOfTargets = iota - 3
	orderOfPlannedCollations
	_
	_
	orderOfInLists
	orderOfKinds
	orderOfDigits
	orderOfCollations
	orderOfTexts
	orderOfTags
	// OrderOfSpeedUps is for hooks that change no answer, and so must see the nodes as they will run.
	OrderOfSpeedUps
	orderOfGathering
)

var (
	corrections []Correction
	// hooks has, for each hook on a hot path, only the corrections that use it.
	hooks struct{ syntax, expression, node, iterator []*Correction }
)

// register adds a correction. It is for init functions.
func register(c Correction) {
	if slices.ContainsFunc(corrections, func(other Correction) bool { return other.Name == c.Name }) {
		panic(fmt.Sprintf("two corrections are called %q", c.Name))
	}
	corrections = append(corrections, c)
}

// Install puts the corrections in order, and changes the engine's globals. A process calls it once, before its first
// engine. The extensions are how other packages use the hooks, for what only they know of their tables.
func Install(extensions ...Correction) {
	corrections = append(corrections, extensions...)
	slices.SortFunc(corrections, func(a, b Correction) int {
		return cmp.Or(cmp.Compare(a.Order, b.Order), cmp.Compare(a.Name, b.Name))
	})
	hooks.syntax = using(func(c *Correction) bool { return c.Syntax != nil })
	hooks.expression = using(func(c *Correction) bool { return c.Expression != nil })
	hooks.node = using(func(c *Correction) bool { return c.Node != nil })
	hooks.iterator = using(func(c *Correction) bool { return c.Iterator != nil })
	installFunctions()
	analyzer.AlwaysBeforeDefault = append(analyzer.AlwaysBeforeDefault,
		analyzer.Rule{Id: firstRuleID, Apply: planSimpleWrite})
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

// Session is what corrections need to know of one of our sessions.
type Session interface {
	// Statement returns the one that is running.
	Statement() sqlparser.Statement
	// RestateView is given each stored view that the planner parses. It may change the syntax, which is used once.
	RestateView(ctx *sql.Context, text string, view *sqlparser.DDL) error
	// TakeResultBounds returns the place for the bounds of the result's columns, once for each query. The first plan that a
	// hook sees is the whole query's, and the later ones are its subqueries'.
	TakeResultBounds() *[]coerce.Bounds
	// ViewMentions reports whether a view that the statement reads has some lower-case text in its definition.
	ViewMentions(text string) bool
}

// Unsupported is the error that refuses a construct.
func Unsupported(format string, args ...any) error {
	return mysql.NewSQLError(mysql.ERNotSupportedYet, "42000", format, args...)
}
