package access

import (
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

const tagPrefix = "refs/tags/"

// CheckAhead applies, where a proposal is made, the rules that keep names from being confused. They are not in Next,
// since a Raft log of an earlier release must replay to the same entries. The proposal that it returns conflicts with
// a namesake that comes first.
func (c *Policies) CheckAhead(refs reflog.Catalog, proposal *reflog.Proposal) (*reflog.Proposal, error) {
	if proposal.Scope == reflog.CreateDatabase || proposal.Scope == reflog.AnyDatabase {
		if err := reflog.CheckFoldedTwin(refs, proposal.Database); err != nil {
			return nil, err
		}
	}
	policy, err := c.At(refs)
	if err != nil || len(policy.Protected) == 0 {
		return proposal, err
	}
	if err := policy.checkAuthor(proposal); err != nil { // what follows names refs
		return nil, err
	}
	if proposal.Scope == reflog.DropDatabase {
		for live, err := range refs.Refs(proposal.Database, "refs/") {
			if err == nil {
				err = policy.RequireUnprotected(live.Ref, cannotBeLost)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	guarded, created := *proposal, map[string]bool{}
	guarded.Guards = slices.Clip(guarded.Guards)
	for _, u := range proposal.Updates {
		if err := policy.checkUpdate(refs, &guarded, u, created); err != nil {
			return nil, err
		}
	}
	return &guarded, nil
}

// checkUpdate notes in created the protected names that the proposal creates.
func (p *Policy) checkUpdate(
	refs reflog.Refs, proposal *reflog.Proposal, u reflog.Update, created map[string]bool,
) error {
	ref := reflog.Ref{Database: proposal.Database, Name: u.Name}
	if u.Expect.Exists() {
		if u.Renew || u.Target.IsZero() || u.Force && u.Target != u.Expect.Target {
			return p.RequireUnprotected(ref, cannotBeLost)
		}
		return nil
	}
	rival, refusal := p.Rival(ref)
	if refusal == nil || u.Target.IsZero() {
		return nil
	}
	state, err := refs.Ref(rival)
	if state.Exists() || created[rival.Name] {
		return refusal
	}
	created[u.Name] = true
	proposal.Guards = append(proposal.Guards, reflog.Guard{Name: rival.Name})
	return err
}

// Rival gives the ref beside which a new one must not be created, and the error for that, which is nil if there is no such
// ref. A bare name means the branch if there are both, so of a protected tag and its namesake the second is refused.
func (p *Policy) Rival(ref reflog.Ref) (rival reflog.Ref, refusal error) {
	tag, rival := ref, ref
	if name, isBranch := strings.CutPrefix(ref.Name, reflog.BranchPrefix); isBranch {
		tag.Name, rival.Name = tagPrefix+name, tagPrefix+name
	} else if name, isTag := strings.CutPrefix(ref.Name, tagPrefix); isTag {
		rival.Name = reflog.BranchPrefix + name
	} else {
		return reflog.Ref{}, nil
	}
	return rival, p.RequireUnprotected(tag, "and a branch of its name would hide it")
}

const cannotBeLost = "and cannot be deleted, renamed or moved by force"

// RequireUnprotected fails with ErrDenied, and with the consequence as its reason, if a branch or a tag is protected in
// any letter case.
func (p *Policy) RequireUnprotected(ref reflog.Ref, consequence string) error {
	if ref.IsProperty() {
		return nil
	}
	folded := reflog.Ref{Database: reflog.Fold(ref.Database), Name: reflog.Fold(ref.Name)}
	for i, pattern := range p.foldedProtected {
		if pattern.Matches(folded) {
			return fmt.Errorf("%w: %s is protected by %q, %s", ErrDenied, ref, p.Protected[i], consequence)
		}
	}
	return nil
}
