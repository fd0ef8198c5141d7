package node

import (
	"context"
	"fmt"
	"path"
	"strings"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func (i *instance) forget(ctx context.Context, request httpapi.ForgetRequest) (result httpapi.Forgotten, err error) {
	if err := i.needGroup(); err != nil {
		return result, err
	}
	result.ForgetRequest = request
	if result.Names, err = i.namesFor(ctx, request); err != nil {
		return result, err
	}
	change := i.group.Forget
	if request.Undo {
		change = i.group.Readmit
	}
	for _, name := range result.Names {
		if err := change(ctx, name); err != nil {
			return result, err
		}
	}
	return result, nil
}

// namesFor matches a pattern against the followers, or with Undo against the forgotten names.
func (i *instance) namesFor(ctx context.Context, request httpapi.ForgetRequest) (names []string, err error) {
	if !strings.ContainsAny(request.Name, "*?[") {
		return []string{request.Name}, config.CheckName("name", request.Name)
	}
	if _, err := path.Match(request.Name, ""); err != nil {
		return nil, fmt.Errorf("%q: %w", request.Name, err)
	}
	cluster, err := i.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	route, _ := i.Route()
	candidates, kind := route.Rules.Forgotten, "forgotten name"
	if !request.Undo {
		candidates, kind = nil, "relay or replica"
		for _, m := range cluster.Nodes {
			if m.Role != status.Primary {
				candidates = append(candidates, m.Name)
			}
		}
	}
	for _, name := range candidates {
		if matches, _ := path.Match(request.Name, name); matches {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("no %s matches %q", kind, request.Name)
	}
	return names, nil
}
