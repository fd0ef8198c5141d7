package table

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
)

// InnoDB takes the keys that refer to a deleted row in turn, so one that restricts does not see the children that an
// earlier one has removed. The engine tests all that restrict before it runs any action.

// inOrderOfActions is InnoDB's: first the keys that refer to the primary key, and then by name.
func inOrderOfActions(a, b *Link) int {
	return cmp.Or(cmp.Compare(a.Parent.position, b.Parent.position), strings.Compare(a.Key.Name, b.Key.Name))
}

// deleteReaches reports whether the ON DELETE actions of some links may change rows of a table.
func (c *cascade) deleteReaches(links []*Link, table string) bool {
	var reached []serial.ForeignKey
	for _, l := range links {
		reached = append(reached, l.Key)
	}
	for i := 0; i < len(reached); i++ {
		key := reached[i]
		if key.OnDelete != serial.ActionCascade && key.OnDelete != serial.ActionSetNull {
			continue
		} else if IsChild(key, table) {
			return true
		}
		for _, next := range c.Keys {
			isNext := func(known serial.ForeignKey) bool { return known.Name == next.Name }
			if key.OnDelete == serial.ActionCascade && IsParent(next, key.Child.Table) && !slices.ContainsFunc(reached, isNext) {
				reached = append(reached, next)
			}
		}
	}
	return false
}

// restrictInTurn makes ON DELETE RESTRICT a cascade into an editor that refuses.
func restrictInTurn(action *plan.ForeignKeyRefActionData) {
	child := action.Editor
	action.ForeignKey.OnDelete = sql.ForeignKeyReferentialAction_Cascade
	action.Editor = &plan.ForeignKeyEditor{Schema: child.Schema, Editor: undeletable{child.Editor, child, action.ForeignKey}}
}

// undeletable is the child of a key that restricts deletes.
type undeletable struct {
	sql.ForeignKeyEditor
	rules *plan.ForeignKeyEditor
	key   sql.ForeignKeyConstraint
}

func (u undeletable) Update(ctx *sql.Context, before, after sql.Row) error {
	const depthOfChild = 2
	return u.rules.Update(ctx, before, after, depthOfChild)
}

func (u undeletable) Delete(*sql.Context, sql.Row) error {
	return sql.ErrForeignKeyParentViolation.New(u.key.Name, u.key.Table, u.key.ParentTable, "")
}
