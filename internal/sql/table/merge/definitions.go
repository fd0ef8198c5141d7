package merge

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table"
)

// Views, triggers and routines are rows of Dolt's own tables, but mean something only as a whole, and beside other tables.

// errRedefined is in the place of a joining of cells, which would give one side's text the mode or collation of the other.
const errRedefined rowClash = "both sides changed that definition"

// refuseStrandedTriggers catches one whose table the other side has dropped, renamed, or taken a column from.
func (m *merger) refuseStrandedTriggers(ctx *sql.Context) error {
	triggers, err := m.root.Triggers(ctx)
	for _, trigger := range triggers {
		name := table.TableOfTrigger(ctx, trigger)
		_, merged, err := m.root.Find(ctx, name)
		isAsOnOneSide := table.IsBadDefinition(err)
		for _, side := range []*table.RootValue{m.ours, m.theirs} {
			own, ownErr := m.at(side).Triggers(ctx)
			_, on, onErr := m.at(side).Find(ctx, name)
			if err = cmp.Or(err, ownErr, onErr); slices.Contains(own, trigger) {
				isAsOnOneSide = isAsOnOneSide || on == nil || merged != nil && hasNamesOf(merged.Layout, on.Layout)
			}
		}
		if err != nil && !table.IsBadDefinition(err) {
			return err
		} else if !isAsOnOneSide {
			return m.clashOfName(name, "one side gave it the trigger "+trigger.Name+", and the other dropped or renamed it or a column")
		}
	}
	return err
}
