package undo

import (
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// drops finds where another user has dropped the database. The log shows that only as the delete of its last branches.
type drops struct {
	// gained is how many more branches there are than at the position.
	gained int
	// lows are the others' deletes that have left the fewest, in order.
	lows []low
}

type low struct {
	position reflog.Position
	user     string
	gained   int
	// last is one of the deletes. If its branch returns as it was, so has the database.
	last reflog.Change
}

// note takes an entry's changes of the database.
func (d *drops) note(position reflog.Position, user string, byOther bool, changes []reflog.Change) {
	var last reflog.Change
	before := d.gained
	for _, c := range changes {
		switch n := len(d.lows); {
		case !strings.HasPrefix(c.Ref.Name, refname.BranchPrefix):
		case c.Kind == reflog.Delete:
			d.gained, last = d.gained-1, c
		case c.Kind == reflog.Create:
			if d.gained++; n > 0 && d.lows[n-1].last.Ref == c.Ref && d.lows[n-1].last.Old == c.New {
				d.lows = d.lows[:n-1]
			}
		}
	}
	if len(d.lows) > 0 && d.gained < d.lows[0].gained {
		d.lows = nil
	}
	if byOther && d.gained < before && (len(d.lows) == 0 || d.gained == d.lows[0].gained) {
		d.lows = append(d.lows, low{position, user, d.gained, last})
	}
}

// latest is zero if there was no such drop. The view is at the last entry that was noted.
func (d *drops) latest(view repo.View, database string) (low, error) {
	if len(d.lows) == 0 {
		return low{}, nil
	}
	candidate := d.lows[len(d.lows)-1]
	madeSince := d.gained - candidate.gained
	for _, err := range view.Refs(database, refname.BranchPrefix) {
		if madeSince--; madeSince < 0 || err != nil {
			return low{}, err
		}
	}
	return candidate, nil
}
