package pushcheck

import (
	"context"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// checkConstraints refuses a root value in which more rows break a check than in any of the bases.
func (p push) checkConstraints(ctx context.Context, bases []chunk.Addr, root chunk.Addr) error {
	for name, err := range merge.ChangedTables(ctx, p.store, bases[0], root) {
		if err == nil {
			err = unlessUnreadable(p.checkConstraintsOf(ctx, bases, root, name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p push) checkConstraintsOf(ctx context.Context, bases []chunk.Addr, root chunk.Addr, name string) error {
	schema, err := p.schemaOf(ctx, root, name)
	if schema == nil {
		return err
	}
	checks := slices.DeleteFunc(slices.Clone(schema.Checks), func(c serial.Check) bool { return !c.Enforced })
	var breaches map[string]merge.Breaches
	for i := 0; i < len(bases) && len(checks) > 0; i++ {
		if breaches, err = p.gainedBreaches(ctx, bases[i], root, name); err != nil {
			return err
		}
		checks = slices.DeleteFunc(checks, func(c serial.Check) bool {
			return breaches[c.Expression].Gained <= 0 || p.anyZone && breaches[c.Expression].OnlyInUTC
		})
	}
	if len(checks) == 0 {
		return nil
	}
	broken := breaches[checks[0].Expression]
	return fmt.Errorf("%w: the row %.200s of %s breaks its check %s, %s. "+
		"Correct such rows in the clone (it has %d), commit and push again",
		reflog.ErrInvalid, fmt.Sprint(broken.Example), name, checks[0].Name, checks[0].Expression, broken.Gained)
}

func (p push) gainedBreaches(ctx context.Context, base, root chunk.Addr, name string) (map[string]merge.Breaches, error) {
	diff, err := merge.DiffTable(ctx, p.store, base, root, name, name)
	if err != nil {
		return nil, err
	} else if diff.From.Layout == nil || !diff.SchemaChanged() {
		return diff.Breaches(sql.NewContext(ctx))
	}
	// Even a row that is unchanged may break a check that is new, or that reads a new formula.
	has, err := p.gainedBreaches(ctx, chunk.Addr{}, root, name)
	if len(has) == 0 {
		return nil, err
	}
	had, err := p.gainedBreaches(ctx, chunk.Addr{}, base, name)
	for check, breaches := range has {
		breaches.Gained -= had[check].Gained
		has[check] = breaches
	}
	return has, err
}
