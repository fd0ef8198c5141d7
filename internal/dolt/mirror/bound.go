package mirror

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// LeastStaleness is the lowest bound of a mirror, since a quiet source is polled only once a second.
const LeastStaleness = 3 * time.Second

// Decisions is the cluster's record, as a voter has it.
type Decisions interface {
	Decided() decision.Record
	Decide(ctx context.Context, author reflog.Author, edit decision.Edit) error
}

// Bound is the request and the result of SetBound.
type Bound struct {
	Database string `json:"database"`
	// MaxStaleness is zero for the leader's max_staleness.
	MaxStaleness time.Duration `json:"max_staleness_ns"`
	// Stale says, in a result, that the mirror's reads are refused all the same.
	Stale bool `json:"stale,omitempty"`
}

// CheckBound refuses a value that cannot be a Bound's.
func CheckBound(maxStaleness time.Duration) error {
	if maxStaleness != 0 && maxStaleness < LeastStaleness {
		return fmt.Errorf("a mirror's max-staleness is at least %s, or 0 for the leader's max_staleness", LeastStaleness)
	}
	return nil
}

// SetBound says for how long a continuous mirror is served without its source. It does not need the source. A stale
// mirror is served again if its outage is known to be shorter than that.
func (r *Runner) SetBound(ctx context.Context, author reflog.Author, b Bound) (Bound, error) {
	if err := CheckBound(b.MaxStaleness); err != nil {
		return Bound{}, err
	}
	record := r.opts.Mirrors.Mirrors()[b.Database]
	if owner, _ := parseOwnership(record); !owner.lasts() {
		return Bound{}, fmt.Errorf("%.80q is not a mirror that follows its source", b.Database)
	}
	edit := decision.BoundEdit{Database: []byte(b.Database), MaxStaleness: b.MaxStaleness}
	err := r.opts.Decisions.Decide(ctx, author, decision.Edit{Bound: &edit})
	lostAt := time.Unix(r.opts.Decisions.Decided().Bounds[b.Database].LostAt, 0)
	if err == nil && time.Since(lostAt) < b.MaxStaleness {
		err = r.opts.Mirrors.MarkMirror(ctx, b.Database, record, false, time.Time{})
	}
	_, b.Stale = r.opts.Decisions.Decided().Stale[b.Database]
	return b, err
}

func (r *Runner) boundOf(database string) time.Duration {
	return cmp.Or(r.opts.Decisions.Decided().Bounds[database].MaxStaleness, r.opts.MaxStaleness())
}

// trackOutage keeps the LostAt of a mirror's own bound true, given what this leader has seen. It returns the length of
// the whole outage. The wall clocks can only add to the leader's own count, so a wrong one never prolongs the bound.
func (r *Runner) trackOutage(
	ctx context.Context, database string, lost time.Duration, synced time.Time,
) (time.Duration, error) {
	edit := decision.OutageEdit{Database: []byte(database)}
	switch bound, has := r.opts.Decisions.Decided().Bounds[database]; {
	case bound.LostAt != 0 && synced.Unix() > bound.LostAt: // it is over
	case !has || lost <= LeastStaleness:
		return lost, nil
	case bound.LostAt != 0:
		return max(lost, time.Since(time.Unix(bound.LostAt, 0))), nil
	default:
		edit.LostAt = time.Now().Add(-lost).Unix() + 1
	}
	return lost, r.opts.Decisions.Decide(ctx, reflog.Author{}, decision.Edit{Outage: &edit})
}
