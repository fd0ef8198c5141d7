package testbed

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
)

// Progress is what a node's status says of its copy, whichever build it runs.
type Progress struct {
	Position uint64 `json:"position"`
	// Whole is nil from a build that shows a position only once it has all its data.
	Whole         *uint64 `json:"whole"`
	BytesReceived int64   `json:"bytes_received"`
	LocalReads    uint64  `json:"local_reads"`
	RemoteReads   uint64  `json:"remote_reads"`
	RemoteChunks  uint64  `json:"remote_chunks"`
	CacheBytes    int64   `json:"cache_bytes"`
}

// Progress asks the node of that name.
func (e *Existing) Progress(ctx context.Context, name string) (Progress, error) {
	client, err := e.client(name)
	if err != nil {
		return Progress{}, err
	}
	return httpapi.Get[Progress](ctx, client, "/v1/node")
}

// WaitWhole polls until a node has all the data that it keeps of a position. It gives up on one that stays silent.
func (e *Existing) WaitWhole(ctx context.Context, name string, position uint64) error {
	for began, heard := time.Now(), time.Now(); ; {
		node, err := e.Progress(ctx, name)
		if err == nil {
			heard = time.Now()
		}
		if err == nil && *cmp.Or(node.Whole, &node.Position) >= position {
			return nil
		}
		// The pause adds at most a fiftieth to a long wait, and spares the nodes.
		if time.Since(heard) > drive.Patience || !parallel.Sleep(ctx, max(5*time.Millisecond, time.Since(began)/50)) {
			return cmp.Or(err, ctx.Err())
		}
	}
}

// AwaitReplica returns once any replica listens. None may do so yet, or the time from then on would mean nothing.
func (e *Existing) AwaitReplica(ctx context.Context) error {
	replicas := e.nodes(status.Replica)
	if len(replicas) == 0 {
		return errors.New("the cluster has no replica")
	}
	err := Each(ctx, replicas, func(ctx context.Context, n localcluster.Listing) error {
		if _, silent := e.Progress(ctx, n.Name); silent == nil {
			return errors.New(n.Name + " is running: stop and wipe it, and start it once the benchmark waits")
		}
		return nil
	})
	if err != nil {
		return err
	}
	waiting, found := context.WithCancel(ctx)
	defer found()
	for _, n := range replicas {
		go func() {
			for parallel.Sleep(waiting, 20*time.Millisecond) {
				if _, err := e.Progress(waiting, n.Name); err == nil {
					found()
				}
			}
		}()
	}
	<-waiting.Done()
	return ctx.Err()
}
