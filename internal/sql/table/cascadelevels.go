package table

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// maxCascadeLevels is the engine's limit, and InnoDB's.
const maxCascadeLevels = 15

// cascadeLevels counts as InnoDB does, for which the way back to a row that is being deleted is one more level. The engine
// no longer finds that row.
type cascadeLevels struct {
	// searches counts the open ones for children to change.
	searches int
	// deleted has the last row that was deleted at each level, down to the present one.
	deleted []deletedRow
}

type deletedRow struct {
	from   *enforcer
	values sql.Row
}

func (l *cascadeLevels) noteDelete(from *enforcer, values sql.Row) {
	l.deleted = append(l.deleted[:min(l.searches, len(l.deleted))], deletedRow{from, values})
}

// descend precedes a search, and ascend follows it.
func (l *cascadeLevels) descend(ctx *sql.Context, children *finder, sought tuple.Tuple) error {
	for _, row := range l.deleted {
		if min(l.searches+1, len(l.deleted)) < maxCascadeLevels || row.from != children.enforcer {
			continue
		}
		stored, err := row.from.Writer.Coder.EncodeUnchecked(ctx, row.values, layout.Row{})
		if err != nil {
			return err
		}
		if end := &children.end; end.Reference(stored) != nil && end.order().Compare(end.Reference(stored), end.referenceOf(sought)) == 0 {
			return sql.ErrForeignKeyDepthLimit.New()
		}
	}
	l.searches++
	return nil
}

func (l *cascadeLevels) ascend() { l.searches-- }
