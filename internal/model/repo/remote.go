package repo

import (
	"context"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// RemoteView is the View of a follower that lacks data.
type RemoteView interface {
	View
	chunk.Remote
	// GetInto is Get, and may use buf for the result.
	GetInto(ctx context.Context, addr chunk.Addr, buf []byte) ([]byte, error)
	// CountInHitRate is called at the end of a view that has served a query. Other reads say nothing about the cache.
	CountInHitRate()
}

// Finds reports whether a chunk can be read, here or from an upstream. Unlike Has, it promises nothing of the chunks
// under it.
func Finds(ctx context.Context, chunks Chunks, addr chunk.Addr) (bool, error) {
	present, err := chunks.Has(addr)
	if _, remote := chunks.(chunk.Remote); present || err != nil || !remote {
		return present, err
	}
	if _, err = chunks.Get(ctx, addr); chunk.IsMissing(err) {
		return false, nil
	}
	return err == nil, err
}

// Caching is the side of a follower that keeps on disk what it has read through.
type Caching interface {
	// ReadsThrough reports whether a view that is opened now would be a RemoteView.
	ReadsThrough() bool
	// ReadThrough takes over a view that is no RemoteView, and gives one of the same position. That can also read the
	// commits which refs have left, as long as the log names them.
	ReadThrough(whole View) RemoteView
	// Consult tells the node how to learn what a cache in memory holds, whose hits it does not see.
	Consult(inUse func(chunk.Addr) bool)
}
