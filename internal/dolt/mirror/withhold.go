package mirror

import (
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// withheld is a change at the source that the log would refuse.
type withheld struct {
	ref, reason string
	// stays is the state here of a ref whose delete is withheld.
	stays reflog.State
}

// withhold takes out the moves that the log would refuse, so that they do not hold up all the others.
func withhold(
	ctx context.Context, view repo.View, database string, moves []ingest.Move,
) (allowed []ingest.Move, held []withheld, _ error) {
	if len(moves) == 0 {
		return nil, nil, nil
	}
	main, err := defaultbranch.Find(ctx, view, database)
	if err != nil {
		return nil, nil, err
	}
	spellings := reflog.NewSpellings(view, database)
	for _, move := range moves {
		if move.To.IsZero() && move.Ref != main.Name {
			spellings.Delete(move.Ref)
		}
	}
	for _, move := range moves {
		name, _ := refname.Short(move.Ref)
		if move.To.IsZero() && move.Ref == main.Name {
			held = append(held, withheld{ref: move.Ref, stays: main.State,
				reason: fmt.Sprintf("the source has no branch '%s', which stays here as the default; "+
					"choose another with CALL relaychain_default_branch(BRANCH)", name)})
			continue
		}
		if move.From.IsZero() {
			if err := refname.Check(name); err != nil {
				held = append(held, withheld{ref: move.Ref, reason: fmt.Sprintf("a ref of the source is left out, since %v", err)})
				continue
			}
			err := spellings.Add(move.Ref)
			if twin, taken := errors.AsType[*reflog.TwinError](err); taken {
				held = append(held, withheld{ref: move.Ref,
					reason: fmt.Sprintf("the source's branch '%s' is left out, since it differs "+
						"from '%s' in letter case alone; rename one there", name, twin.Twin)})
				continue
			} else if err != nil {
				return nil, nil, err
			}
		}
		allowed = append(allowed, move)
	}
	return allowed, held, nil
}

// putOffDeletes gives the withheld deletes as updates. A lasting mirror makes them as soon as it can, or forces the ref once
// the source has that name again, and asks nobody then.
func putOffDeletes(held []withheld) (deletes []reflog.Update) {
	for _, h := range held {
		if h.stays.Exists() {
			deletes = append(deletes, reflog.Update{Name: h.ref, Expect: h.stays})
		}
	}
	return deletes
}

func describeWithheld(held []withheld) string {
	reasons := make([]string, len(held))
	for i, h := range held {
		reasons[i] = h.reason
	}
	return listSome(reasons, "; ")
}
