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
func (c *copier) withhold(
	ctx context.Context, view repo.View, moves []ingest.Move,
) (allowed []ingest.Move, held []withheld, _ error) {
	if len(moves) == 0 {
		return nil, nil, nil
	}
	database, created := c.database, make(map[string]bool)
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
			if forbidden, err := c.hasRival(view, move.Ref, created); err != nil {
				return nil, nil, err
			} else if forbidden {
				held = append(held, withheld{ref: move.Ref,
					reason: fmt.Sprintf("the source has a branch and a tag '%s', a protected name, "+
						"and the later one is left out; delete that there", name)})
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
			created[move.Ref] = true
		}
		allowed = append(allowed, move)
	}
	return allowed, held, nil
}

// hasRival reports whether a protection forbids a new ref, beside those that the database has and those in created.
func (c *copier) hasRival(view repo.View, name string, created map[string]bool) (bool, error) {
	policy, err := c.policies.At(view)
	if err != nil {
		return false, err
	}
	rival, refusal := policy.Rival(reflog.Ref{Database: c.database, Name: name})
	if refusal == nil {
		return false, nil
	}
	state, err := view.Ref(rival)
	return state.Exists() || created[rival.Name], err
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
