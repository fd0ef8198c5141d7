package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary"
	"github.com/relaychain/relaychain/internal/store"
)

func (i *instance) handleOperations() {
	i.http.Handle("POST /v1/gc", access.Admin, httpapi.Operation(i.collect))
	i.http.Handle("POST /v1/verify", access.Admin, httpapi.OperationWithProgress(i.verify))
	i.http.Handle("POST /v1/seed", access.Admin, httpapi.OperationWithProgress(i.seed))
	i.http.Handle("POST /v1/locate", access.Admin, httpapi.Locator())
	i.http.Handle("POST /v1/export", access.Admin, i.exporter())
	i.http.HandleCommand("POST /v1/forget", httpapi.Operation(i.forget))
	i.http.HandleCommand("POST /v1/token", httpapi.Call(i.makeToken))
	i.http.Handle("GET /v1/tokens", access.Admin, httpapi.Document(i.listTokens))
	i.http.Handle("POST /v1/join", access.None, httpapi.Call(i.admit))
	i.http.HandleCommand("POST /v1/voters", httpapi.Operation(i.changeVoters))
	i.http.HandleCommand("POST /v1/lead", httpapi.Operation(i.handOver))
	i.http.HandleRescue("POST /v1/vouch", httpapi.Operation(i.vouch))
	i.http.HandleRescue("POST /v1/promote", httpapi.Operation(i.orderPromotion))
	i.http.Handle("GET /v1/voters", access.Monitor, httpapi.Document(func(*http.Request) ([]primary.Voter, error) {
		if err := i.needGroup(); err != nil {
			return nil, refusalOf(http.StatusMisdirectedRequest, err)
		}
		return i.group.Voters(), nil
	}))
}

func (i *instance) needGroup() error {
	if i.group == nil {
		return fmt.Errorf("%s is a %s; send this to a primary (`relaychain status` lists their addresses)",
			i.Config().Name, i.Config().Role)
	}
	return nil
}

func openExisting(options store.Options) (*store.Store, error) {
	if !store.Exists(options.Dir) {
		return nil, fmt.Errorf("%s has no data of a node: it is absent, empty or unreadable, or has other files only",
			options.Dir)
	}
	return store.Open(options)
}

func (i *instance) changeVoters(ctx context.Context, request httpapi.VoterRequest) ([]primary.Voter, error) {
	err := i.needGroup()
	if request.Add != "" {
		err = cmp.Or(err, config.CheckName("add", request.Add), config.CheckHostPort("address", request.Address))
	}
	switch added := (primary.Voter{Name: request.Add, Address: request.Address}); {
	case err != nil:
	case request.Add != "" && request.Remove != "":
		err = i.group.ReplaceVoter(ctx, request.Remove, added)
	case request.Add != "":
		err = i.group.AddVoter(ctx, added)
	case request.Remove != "":
		err = i.group.RemoveVoter(ctx, request.Remove)
	default:
		err = errors.New("name a voter to add or to remove")
	}
	if err != nil {
		return nil, err
	}
	return i.group.Voters(), nil
}

func (i *instance) handOver(ctx context.Context, lead httpapi.Lead) (httpapi.Lead, error) {
	if err := i.needGroup(); err != nil {
		return httpapi.Lead{}, err
	}
	return lead, i.group.HandOver(ctx, lead.Leader)
}

func (i *instance) vouch(ctx context.Context, _ struct{}) ([]primary.Voter, error) {
	if err := i.needGroup(); err != nil {
		return nil, err
	}
	if err := i.group.Vouch(ctx); err != nil {
		return nil, err
	}
	return i.group.Voters(), nil
}
