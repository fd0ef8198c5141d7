package node

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// announceTokens precedes a cluster's first token. It returns once every node that could be promoted has saved that
// replicas may join. The promotion of one that had not would not ask for those, and could lose what only they have.
func (i *instance) announceTokens(ctx context.Context, decided decision.Record) error {
	const patience, pause, mostNamed = 20 * time.Second, 50 * time.Millisecond, 10
	if !decided.Joined {
		if err := i.group.Decide(ctx, httpapi.RightsOf(ctx).Author, decision.Edit{Joined: true}); err != nil {
			return refusalOf(http.StatusServiceUnavailable, err)
		}
	}
	view := i.store.View()
	announced, err := decision.JoinedAt(view)
	view.Release()
	if err != nil {
		return err
	}
	for began := time.Now(); ; {
		cluster, err := i.clusterToJoin(ctx)
		if err != nil {
			return err
		}
		var unaware []string
		isAnyHeard := time.Since(began) < 2*protocol.ReportInterval // one that has just returned has yet to report
		for _, m := range cluster.Nodes {
			if !m.Partial && savedBy(m) < announced {
				unaware = append(unaware, m.Name)
				isAnyHeard = isAnyHeard || m.Age < protocol.Silence
			}
		}
		if len(unaware) == 0 {
			return nil
		}
		if !isAnyHeard || time.Since(began) > patience || !parallel.Sleep(ctx, pause) {
			return refusalOf(http.StatusConflict, fmt.Errorf("news of the first token has not reached %s. "+
				"The promotion of such a node would not ask the joined replicas for later writes; bring it back, "+
				"or forget it if its data is gone for good", strings.Join(unaware[:min(len(unaware), mostNamed)], ", ")))
		}
	}
}

func savedBy(m status.Member) reflog.Position {
	if m.Role == status.Primary {
		return m.Position // what a voter has applied is in its Raft log
	}
	return m.Durable
}
