package transfer

import (
	"context"
	"sync"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// witnessMethod asks a node for the hashes of the entries that it has after a position.
var witnessMethod = peer.Method[witnessRequest, []reflog.Hash]{
	Name: "relaychain.witness.1", Servers: peer.Everyone, Callers: peer.Voters,
}

type witnessRequest struct {
	After reflog.Position
	Count int
}

// maxWitnessed is far more than the writes that a group has under way. Any beyond it count as shown by nobody.
const maxWitnessed = 1 << 16

func (x *Exchange) witness(
	_ context.Context, _ peer.Identity, request witnessRequest,
) (hashes []reflog.Hash, _ error) {
	head := x.store.Head()
	for after := request.After; after < head.Position && len(hashes) < min(request.Count, maxWitnessed); {
		records, err := x.store.Records(after, 16<<10)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			hashes, after = append(hashes, record.Entry.Hash), record.Entry.Position
		}
	}
	return hashes, nil
}

// Shown collects the hashes of the next count entries after a position, from all the nodes at addresses that answer.
// Nodes apply only what was committed, so each of those entries was.
func (x *Exchange) Shown(
	ctx context.Context, addresses []string, after reflog.Position, count int,
) map[reflog.Hash]bool {
	var mu sync.Mutex
	var asking sync.WaitGroup
	shown := map[reflog.Hash]bool{}
	for _, address := range addresses {
		asking.Go(func() {
			// A node that cannot say is no witness.
			hashes, _ := witnessMethod.Call(ctx, x.opts.Credentials, address, witnessRequest{after, count})
			mu.Lock()
			defer mu.Unlock()
			for _, hash := range hashes {
				shown[hash] = true
			}
		})
	}
	asking.Wait()
	return shown
}
