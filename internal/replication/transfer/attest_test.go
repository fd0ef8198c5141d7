package transfer_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// attesting gives one attestation, whatever it is asked.
type attesting struct {
	transfer.Primaries
	attestation transfer.Attestation
}

func (a attesting) Attest(context.Context, reflog.Position) (transfer.Attestation, error) {
	return a.attestation, nil
}

func TestARelaysSnapshotMustBeWhatThePrimariesAttest(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.point(t, p.graph.Tree(chunktest.Shape{}))
	relay := serve(t, p.cluster.Node(t, "relay", status.Relay), p.from)
	view := p.from.View()
	defer view.Release()
	same, err := transfer.Attest(t.Context(), view, 1)
	require.NoError(t, err)
	take := func(a transfer.Attestation) error {
		return p.client.SnapshotCheckedBy(t.Context(), attesting{attestation: a}, relay, nil, func(reflog.Head) error { return nil })
	}

	otherEntry, otherRefsOfOneDigest := same, same
	otherEntry.Head.Hash[0] ^= 1
	otherRefsOfOneDigest.Refs[0] ^= 1
	require.ErrorIs(t, take(otherEntry), transfer.ErrNotAttested)
	require.ErrorIs(t, take(otherRefsOfOneDigest), transfer.ErrNotAttested)
	require.Zero(t, p.to.Head().Position)
	require.NoError(t, take(same))
	require.Equal(t, p.from.Head(), p.to.Head())
}
