package limits

import (
	"cmp"
	"fmt"
	"runtime"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// maxNestedChains bounds the sum of the longest chains of views that lie within each other. The planner recurses along
// all of them at once.
const maxNestedChains = 2 * maxChain

var errDeepViews = fmt.Errorf("the statement is too deep: the expressions of views within views have more than %d "+
	"tokens together; perhaps a view contains itself", maxNestedChains)

// enterView counts a view that the planner meets as a part of the running statement.
func enterView(ctx *sql.Context, view *sqlparser.ViewSpec, text string, options sqlparser.ParserOptions) error {
	session, ok := ctx.Session.(Session)
	if !ok || session.Share() == nil {
		return nil
	}
	if err := cmp.Or(ctx.Err(), Claim(ctx, int64(len(text)))); err != nil {
		return fail(ctx, err)
	}
	open := &session.Share().views
	if *open == nil {
		ofStatement, err := usesIn(session.Text(), sql.LoadSqlMode(ctx).ParserOptions())
		if err != nil {
			return err
		}
		*open = openViews{{uses: ofStatement}}
	}
	chain, err := longestChain(text, options)
	if err != nil {
		return err
	}
	own, err := usesIn(text, options)
	if err != nil {
		return err
	}
	return open.enter(strings.ToLower(view.ViewName.Name.String()), chain, own)
}

// openViews are the statement, and then the views that the planner may still be inside. It says when it enters one, by
// parsing it, but not when it leaves. It has left each that it entered with at least as many calls on its stack as now.
type openViews []openView

type openView struct {
	calls int
	// chains includes those of the views around it.
	chains int
	// uses are multiplied by those of the view itself.
	uses uses
}

func (v *openViews) enter(name string, chain int, own uses) error {
	entered, open := openView{callsOnStack(), chain, uses{}}, *v
	for open[len(open)-1].calls >= entered.calls {
		open = open[:len(open)-1]
	}
	if entered.chains += open[len(open)-1].chains; entered.chains > maxNestedChains {
		return errDeepViews
	}
	times := 1
	for _, around := range open {
		times = max(times, around.uses[name])
	}
	*v = append(open, entered)
	return entered.uses.add(own, times)
}

func callsOnStack() int {
	for room := 256; ; room *= 8 {
		if calls := runtime.Callers(0, make([]uintptr, room)); calls < room {
			return calls
		}
	}
}
