package derive

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
)

// The literals of a view have the collation of the connection that made it. All that the engine keeps of a view in a plan is
// its query and the text of that, so the collation travels in a comment after the text.
const (
	viewMark    = "\n/* made under "
	viewMarkEnd = " */"
)

// MarkView gives the text that the planner should have for the query of a stored view.
func MarkView(query string, madeUnder sql.CollationID) string {
	return query + viewMark + madeUnder.Name() + viewMarkEnd
}

// UnmarkView undoes MarkView. It reports false for the text of any other derived table.
func UnmarkView(marked string) (query string, madeUnder sql.CollationID, isView bool) {
	text, closed := strings.CutSuffix(marked, viewMarkEnd)
	at := strings.LastIndex(text, viewMark)
	if !closed || at < 0 {
		return marked, 0, false
	}
	madeUnder, err := sql.ParseCollation("", text[at+len(viewMark):], false)
	return text[:at], madeUnder, err == nil
}

// GoesByLiterals reports whether the collation of its literals decides a comparison in the query of a view, or is that of
// a result.
func GoesByLiterals(ctx *sql.Context, query sql.Node) bool {
	trace := func(literals sql.CollationID) (counting []sql.CollationID, err error) {
		p := &pass{ctx: ctx, connection: ctx.GetCollation(), literals: literals, inView: true}
		p.watch = func(_ string, _ []sql.Expression, collation sql.CollationID) { counting = append(counting, collation) }
		_, err = p.node(query)
		return counting, err
	}
	// The first loses every tie, and the second wins it.
	losing, lost := trace(sql.Collation_utf8mb4_esperanto_ci)
	winning, won := trace(sql.Collation_Default)
	return lost != nil || won != nil || !slices.Equal(losing, winning)
}
