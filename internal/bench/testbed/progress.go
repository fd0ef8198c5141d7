package testbed

import (
	"cmp"
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/bench/drive"
	"github.com/relaychain/relaychain/internal/httpapi"
)

// Progress is what a node's status says of its copy, whichever build it runs.
type Progress struct {
	Position uint64 `json:"position"`
	// Whole is nil from a build that shows a position only once it has all its data.
	Whole         *uint64 `json:"whole"`
	BytesReceived int64   `json:"bytes_received"`
	LocalReads    uint64  `json:"local_reads"`
	RemoteReads   uint64  `json:"remote_reads"`
	CacheBytes    int64   `json:"cache_bytes"`
}

func readProgress(ctx context.Context, client *httpapi.Client) (Progress, error) {
	return httpapi.Get[Progress](ctx, client, "/v1/node")
}

// awaitWhole polls until a node has all the data of a position.
func awaitWhole(ctx context.Context, client *httpapi.Client, position uint64) error {
	for began := time.Now(); ; {
		node, err := readProgress(ctx, client)
		if err == nil && *cmp.Or(node.Whole, &node.Position) >= position {
			return nil
		}
		// The pause adds at most a fiftieth to a long wait, and spares the nodes.
		if !drive.Sleep(ctx, max(5*time.Millisecond, time.Since(began)/50)) {
			return cmp.Or(err, ctx.Err())
		}
	}
}
