package follower

import (
	"context"
	"crypto/ed25519"
	"syscall"
	"testing"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

// TakeSnapshot runs the job that the core would start on finding the node below the floor at a position.
func (f *Follower) TakeSnapshot(ctx context.Context, address string, from reflog.Position) error {
	_, err := f.do(ctx, protocol.Job{Kind: protocol.Snapshot, Address: address, From: from})
	return err
}

// PauseForGoodWhenFull leaves a fill that did not fit to be woken by an event, until the test ends.
func PauseForGoodWhenFull(t testing.TB) {
	usual := diskPauses
	diskPauses = backoff.Range{Shortest: time.Hour, Longest: time.Hour}
	t.Cleanup(func() { diskPauses = usual })
}

// PickUp takes records from a courier, as if the upstream at an address had referred the node to it.
func (f *Follower) PickUp(ctx context.Context, address string, p protocol.Pickup) error {
	return (&link{f: f, address: address, life: ctx}).pickUp(ctx, p)
}

// CarryOnly makes a server a courier that gives one record, with a signature that was made for signedFor, and then hangs up.
func CarryOnly(server *peer.Server, secret ed25519.PrivateKey, record, signedFor store.Record) {
	signed := signRecord(secret, record)
	copy(signed, signRecord(secret, signedFor)[:ed25519.SignatureSize])
	server.Handle(courierService, func(_ context.Context, conn *peer.Conn) error {
		if _, _, err := conn.Receive(); err != nil {
			return err
		}
		return conn.Send(kindSignedRecord, signed)
	})
}

func (f *Follower) MakeRoom(ctx context.Context) { f.makeRoom(ctx, syscall.ENOSPC) }

func (f *Follower) ShowsFirst(record store.Record) bool { return f.showsFirst(record) }

// ReclaimFromSource asks a keeper that is one of the node's sources.
func (f *Follower) ReclaimFromSource(ctx context.Context, address string) error {
	return f.reclaimFromKeepers(ctx, []protocol.Distributor{{Name: "keeper", Address: address}}, []string{address}, 0)
}
