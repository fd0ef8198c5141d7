package node

import (
	"context"

	"github.com/relaychain/relaychain/internal/dolt/undo"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func (i *instance) undo(ctx context.Context, request undo.Request) (undo.Plan, error) {
	if err := i.needGroup(); err != nil {
		return undo.Plan{}, err
	}
	plan, err := undo.Run(ctx, i.group, httpapi.RightsOf(ctx).Author, request)
	if _, mirrored := i.group.Mirrors()[plan.Database]; mirrored && plan.Entry == 0 {
		plan.Objection = repo.ErrMirrored.Error()
	}
	return plan, err
}
