package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func (i *instance) handleGovernance() {
	i.http.Handle("GET /v1/access", access.Admin, httpapi.Document(func(r *http.Request) (httpapi.Access, error) {
		return i.showAccess(r.Context())
	}))
	i.http.HandleCommand("POST /v1/access", httpapi.Operation(i.editAccess))
	i.http.HandleCommand("POST /v1/undo", httpapi.Operation(i.undo))
}

func (i *instance) showAccess(ctx context.Context) (httpapi.Access, error) {
	view, err := i.replicator.Read(ctx, repo.Need{})
	if err != nil {
		return httpapi.Access{}, refusalOf(http.StatusServiceUnavailable, err)
	}
	defer view.Release()
	policy, err := new(access.Policies).At(view)
	if err != nil {
		return httpapi.Access{}, err
	}
	return httpapi.Access{
		Position: view.Head().Position, Users: policy.Users(), Protected: policy.Protected,
		Limits: policy.Limits(), Own: i.users.Own(),
	}, nil
}

func (i *instance) editAccess(ctx context.Context, edit access.Edit) (httpapi.Edited, error) {
	if err := i.needGroup(); err != nil {
		return httpapi.Edited{}, err
	}
	addsPattern := edit.Action == access.Grant || edit.Action == access.Protect
	if edit.Pattern != "" || addsPattern {
		if _, err := refname.Select([]string{string(edit.Pattern)}); err != nil {
			return httpapi.Edited{}, err
		}
	}
	for { // each conflict means that another admin's edit has landed
		position, err := i.tryEdit(ctx, edit)
		if _, overtaken := errors.AsType[*reflog.ConflictError](err); !overtaken {
			return httpapi.Edited{
				Position: position, AlsoOwn: i.users.Works(edit.User),
				MatchesNothing: addsPattern && i.matchesNothing(edit.Pattern), Outranked: i.outranking(edit),
			}, err
		}
	}
}

// matchesNothing only decides whether a hint is shown, so it reports false if the refs cannot be read.
func (i *instance) matchesNothing(pattern access.Pattern) bool {
	view := i.store.View()
	defer view.Release()
	databases, err := view.Databases()
	for _, database := range databases {
		for live, err := range view.Refs(database, "refs/") {
			if err != nil || !live.IsProperty() && pattern.Matches(live.Ref) {
				return false
			}
		}
	}
	return err == nil
}

// outranking finds the grant by which a user still has what a grant or a revoke was about. It too is for a hint.
func (i *instance) outranking(edit access.Edit) *access.Edit {
	if edit.Action != access.Grant && edit.Action != access.Revoke {
		return nil
	}
	view := i.store.View()
	defer view.Release()
	policy, err := new(access.Policies).At(view)
	if err != nil {
		return nil
	}
	wider, role := policy.Users()[edit.User].Covering(edit.Pattern.Canonical())
	if role < max(edit.Role, access.ReadOnly) {
		return nil
	}
	return &access.Edit{Action: access.Grant, User: edit.User, Pattern: wider, Role: role}
}

func (i *instance) tryEdit(ctx context.Context, edit access.Edit) (reflog.Position, error) {
	view, err := i.group.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return 0, err
	}
	defer view.Release()
	stage, err := i.group.NewStage()
	if err != nil {
		return 0, err
	}
	defer stage.Close()
	policy, policyErr := new(access.Policies).At(view)
	target, fillerErr := filler(ctx, stage)
	if err := errors.Join(policyErr, fillerErr); err != nil {
		return 0, err
	}
	edit.Imported = i.users.Imported(edit.User)
	p, err := policy.Propose(edit, target)
	if errors.Is(err, reflog.ErrNoChange) {
		return view.Head().Position, nil
	} else if err != nil {
		return 0, err
	}
	// The voters cannot check an account of this node's file, which may have ended while the view was awaited.
	rights := httpapi.RightsOf(ctx)
	if rights.Role < access.Admin {
		return 0, fmt.Errorf("%w: user '%s' is no longer an admin", access.ErrDenied, rights.Name)
	}
	p.Author = rights.Author
	_, _ = rand.Read(p.Request[:])
	return i.group.Submit(ctx, p, stage)
}

// filler stages the commit at which the cluster's own refs point. It has the same chunks every time.
func filler(ctx context.Context, stage chunk.ReadWriter) (chunk.Addr, error) {
	empty, err := commit.Initial(ctx, stage, 0, commit.Meta{})
	if err != nil {
		return chunk.Addr{}, err
	}
	return empty.Addr, nil
}
