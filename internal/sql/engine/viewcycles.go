package engine

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// fewViews is how many a statement may open before it looks for one that contains itself. Such a view may have been
// pushed, or have come of a merge, and the planner's work grows faster than its depth.
const fewViews = 16

func errViewCycle(name string) error {
	const erViewRecursive = 1462
	return mysql.NewSQLError(erViewRecursive, mysql.SSUnknownSQLState, "view %s contains itself", name)
}

// viewCycles says of each view whether it leads into a cycle. One that is being searched does, if it is met again.
type viewCycles map[[2]string]bool

func viewKey(db, name string) [2]string {
	unrevised, revision, _ := strings.Cut(db, "/")
	return [2]string{strings.ToLower(unrevised) + "/" + revision, strings.ToLower(name)}
}

// inQuery searches the views that a query reads in its home database.
func (c viewCycles) inQuery(ctx *sql.Context, home string, query sqlparser.Statement) bool {
	for _, name := range naming.PresentTables(query, home) {
		if c.inView(ctx, database{name.DbQualifier.String()}, name.Name.String()) {
			return true
		}
	}
	return false
}

// inView is false for a view that cannot be read, which the planner reports.
func (c viewCycles) inView(ctx *sql.Context, db database, name string) bool {
	key := viewKey(db.name, name)
	if cyclic, known := c[key]; known {
		return cyclic
	}
	var view sql.ViewDefinition
	var found bool
	err := db.withRoot(ctx, func(root *table.Root) (err error) {
		view, found, err = root.GetViewDefinition(ctx, name)
		return err
	})
	if !found || err != nil || len(c) > maxViews {
		return false
	}
	query := table.QueryOfView(ctx, view)
	c[key] = true
	c[key] = query != nil && c.inQuery(ctx, db.name, query)
	return c[key]
}

// checkViewCycle is for a view that the statement opens.
func (st *statementState) checkViewCycle(ctx *sql.Context, db database, name string) error {
	if st.views <= fewViews || st.isDrop() {
		return nil
	}
	if st.viewCycles == nil {
		st.viewCycles = viewCycles{}
	}
	if st.viewCycles.inView(ctx, db, name) {
		return errViewCycle(name)
	}
	return nil
}
