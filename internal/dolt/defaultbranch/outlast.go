package defaultbranch

import (
	"context"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Outlast returns what a promotion must add to its changes, so that no other branch takes the place of a default that
// they delete. Such a default is recorded, if it was not, and the bare name then fails until a user chooses another.
func Outlast(
	ctx context.Context, view repo.View, stage chunk.ReadWriter, changes []reflog.Change,
) (added []reflog.Change, _ error) {
	deleted, databases := map[reflog.Ref]bool{}, []string{}
	for _, c := range changes {
		deleted[c.Ref] = c.Kind == reflog.Delete
		isNew := len(databases) == 0 || databases[len(databases)-1] != c.Ref.Database // they are in order
		if c.Kind == reflog.Delete && isNew && strings.HasPrefix(c.Ref.Name, refname.BranchPrefix) {
			databases = append(databases, c.Ref.Database)
		}
	}
	for _, database := range databases {
		recorded, err := lookUp(view, database, string(property.DefaultBranch))
		if err != nil {
			return nil, err
		} else if recorded.Exists() {
			continue
		}
		current, err := Find(ctx, view, database)
		if err != nil {
			return nil, err
		}
		stays, err := keepsARef(view, database, deleted)
		if err != nil {
			return nil, err
		}
		if !deleted[current.Ref] || !stays {
			continue
		}
		update, err := property.DefaultBranch.Change(ctx, stage, property.Value{}, current.Name)
		if err != nil {
			return nil, err
		}
		added = append(added, reflog.Change{Ref: recorded.Ref, Kind: reflog.Create, New: update.Target})
	}
	return added, nil
}

func keepsARef(view repo.View, database string, deleted map[reflog.Ref]bool) (bool, error) {
	for live, err := range view.Refs(database, "") {
		if err != nil || !deleted[live.Ref] && !live.IsProperty() {
			return err == nil, err
		}
	}
	return false, nil
}
