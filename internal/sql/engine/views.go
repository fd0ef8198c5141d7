package engine

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// settleView fixes what the text of a new view means. It is stored as a text, and read in the view's own database.
func (s executor) settleView(ctx *sql.Context, statement Statement) (Statement, error) {
	view := s.prepared.meant(statement)
	create, isDDL := view.AST.(*sqlparser.DDL)
	if !isDDL || create.ViewSpec == nil {
		return statement, nil
	}
	home, current := create.ViewSpec.ViewName.DbQualifier.String(), s.GetCurrentDatabase()
	if home != "" && current != "" && !isSameDatabase(home, current) && naming.NamesBareTable(create) {
		return statement, hook.Unsupported(
			"a view in another database must name the database of each table; or USE `%s` first", home)
	}
	options := s.settings.mode.parser
	parse := func(text string) (sqlparser.Statement, error) {
		parsed, _, _, err := s.engine.gms.Parser.ParseWithOptions(ctx.Context, text, ';', false, options)
		return parsed, err
	}
	spellOutStars := func(text string) (string, error) {
		return naming.SpellOutStars(text, options, parse, s.columnNames(ctx, nil))
	}
	text, alters := syntax.AltersView(naming.NameResultsOfView(ctx, view.Text, options, create, spellOutStars))
	if alters {
		if err := s.requireView(ctx, create.ViewSpec.ViewName); err != nil {
			return statement, err
		}
	}
	if db, name := cmp.Or(home, current), create.ViewSpec.ViewName.Name.String(); (alters || create.OrReplace) &&
		(viewCycles{viewKey(db, name): true}).inQuery(ctx, db, create.ViewSpec.ViewExpr) {
		// MySQL takes the old view away first, and then misses it.
		return statement, mysql.NewSQLError(mysql.ERNoSuchTable, mysql.SSUnknownTable,
			"table not found: %s; a view cannot read itself", name)
	}
	text, err := spellOutStars(text)
	if err == nil {
		text, err = naming.PinNames(ctx, text, options, s.columnNames(ctx, nil))
	}
	if text == view.Text || err != nil {
		return statement, err
	}
	view.AST, view.Text, _, err = s.engine.gms.Parser.ParseWithOptions(ctx.Context, text, ';', false, options)
	return view, err
}

// collationOfNewView is the connection's, or unspecified for a query in which that decides nothing.
func (s *Session) collationOfNewView(ctx *sql.Context, query string) sql.CollationID {
	parsed, _, _, err := s.engine.gms.Parser.ParseWithOptions(ctx.Context, query, ';', false, s.settings.mode.parser)
	if err != nil {
		return ctx.GetCollation()
	}
	node, _, err := planbuilder.New(ctx, s.engine.gms.Analyzer.Catalog, nil).BindOnly(parsed, query, nil)
	if err != nil || typing.GoesByLiterals(ctx, node) {
		return ctx.GetCollation()
	}
	return sql.Collation_Unspecified
}

// markCollation tells the plan of a stored view under which collation it was made.
func markCollation(ctx *sql.Context, name sqlparser.TableName, text string, view *sqlparser.DDL) error {
	return database{name.DbQualifier.String()}.withRoot(ctx, func(root *table.Root) error {
		collation, err := root.ViewCollation(ctx, name.Name.String())
		query := view.SubStatementStr
		if query == "" {
			query = text[min(view.SubStatementPositionStart, len(text)):min(view.SubStatementPositionEnd, len(text))]
		}
		view.SubStatementStr = derive.MarkView(query, collation)
		return err
	})
}

// requireView fails as ALTER VIEW does if there is no such view.
func (s executor) requireView(ctx *sql.Context, name sqlparser.TableName) error {
	db := database{cmp.Or(name.DbQualifier.String(), s.GetCurrentDatabase())}
	if db.name == "" {
		return sql.ErrNoDatabaseSelected.New()
	}
	if _, found, err := db.GetViewDefinition(ctx, name.Name.String()); found || err != nil {
		return err
	}
	if t, _ := s.tableNamed(ctx, name); t != nil {
		const erWrongObject = 1347
		return mysql.NewSQLError(erWrongObject, mysql.SSUnknownSQLState, "%s is not a view", name.Name.String())
	}
	return sql.ErrTableNotFound.New(name.Name.String())
}

// isSameDatabase disregards revisions.
func isSameDatabase(a, b string) bool {
	a, _, _ = strings.Cut(a, "/")
	b, _, _ = strings.Cut(b, "/")
	return reflog.SameName(a, b)
}

func (st *statementState) noteView(home string, view sql.ViewDefinition) {
	if st.viewNames == nil {
		st.viewNames = make(map[string]sqlparser.TableName)
	}
	st.viewNames[view.CreateViewStatement] = sqlparser.TableName{
		DbQualifier: sqlparser.NewTableIdent(home), Name: sqlparser.NewTableIdent(view.Name),
	}
}

// ViewMentions implements hook.Session.
func (s *Session) ViewMentions(text string) bool {
	for definition := range s.current.viewNames {
		if strings.Contains(strings.ToLower(definition), text) {
			return true
		}
	}
	return false
}

// PlanAgain implements hook.Session.
func (s *Session) PlanAgain() (done func()) {
	views := s.current.views
	return func() { s.current.views = views }
}

// RestateView implements hook.Session. The query of a view is restated as a statement of its database is.
func (s *Session) RestateView(ctx *sql.Context, text string, view *sqlparser.DDL) error {
	name, stored := s.current.viewNames[text]
	show, shows := s.Statement().(*sqlparser.Show)
	if stored {
		if err := markCollation(ctx, name, text, view); err != nil {
			return err
		}
	}
	if !stored || shows && strings.EqualFold(show.Type, sqlparser.CreateViewStr) { // which shows a broken view too
		return nil
	}
	// The text keeps the names that the view and its database had when it was made.
	home := name.DbQualifier.String()
	view.Table.DbQualifier, view.ViewSpec.ViewName = name.DbQualifier, name
	naming.ReadAtHome(view.ViewSpec.ViewExpr, home)
	current := s.GetCurrentDatabase()
	defer func() { s.SetCurrentDatabase(current) }()
	s.SetCurrentDatabase(home)
	_, err := executor{s}.restate(ctx, Statement{Text: text, AST: view.ViewSpec.ViewExpr}, nil)
	if sql.ErrTableNotFound.Is(err) || sql.ErrUnknownColumn.Is(err) {
		return sql.ErrInvalidRefInView.New(home, name.Name.String())
	}
	if err == nil && current == "" {
		current = standInDatabase
	}
	return err
}

// standInDatabase is the current database of a session that has none, from when the planner has parsed a view until it
// next opens a database. It reads no view unless there is a current one. No real database can have this name.
const standInDatabase = "/"

// dismissStandIn reports whether there was one.
func (s *Session) dismissStandIn() bool {
	standsIn := s.GetCurrentDatabase() == standInDatabase
	if standsIn {
		s.SetCurrentDatabase("")
	}
	return standsIn
}
