package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestAShortShipmentOvertakesALongOneFromItsFirstByte(t *testing.T) {
	under := func(after reflog.Position, size, arrived, sent int64) *delivery {
		sp := newSpool(nil)
		sp.size = arrived
		notice := bundle.Notice{Reference: bundle.Reference{After: after}, Size: size}
		return &delivery{Shipment: &Shipment{Notice: notice, spool: sp}, offset: sent}
	}
	short := under(9, 30_000, 16_000, 0)
	require.True(t, short.goesBefore(under(1, 500<<20, 16_000, 0)), "an import that has just begun")
	require.True(t, short.goesBefore(under(1, 1<<20, 1<<20-1, 100_000)))
	require.True(t, short.goesBefore(under(1, 0, 1<<20, 1<<20-16_000)), "one of unknown length")
	require.False(t, short.goesBefore(under(1, 40_000, 16_000, 0)), "it may build on an older one of its own size")
	require.False(t, short.goesBefore(under(1, 1<<20, 1<<20-1, 1<<20-20_000)), "or on one that is nearly sent")
}

func TestAShipmentDoesNotOvertakeOneThatItBuildsOn(t *testing.T) {
	at := func(branch string, position reflog.Position, size int64) *delivery {
		notice := bundle.NewNotice(bundle.Reference{After: 1}, []reflog.Ref{{Database: "db", Name: branch}})
		notice.Size, notice.Pending = size, true
		s := &Shipment{Notice: notice, spool: newSpool(nil), landed: make(chan struct{})}
		s.land(position)
		return &delivery{Shipment: s}
	}
	long, later, latest := at("main", 2, 1<<20), at("main", 3, 200_000), at("main", 0, 20_000)
	require.Same(t, long, firstOf([]*delivery{latest, later, long}))
	require.Same(t, later, firstOf([]*delivery{later, latest}))
	elsewhere := at("other", 4, 100_000)
	require.Same(t, elsewhere, firstOf([]*delivery{latest, long, elsewhere}))
	require.Same(t, later, firstOf([]*delivery{at("main", 0, 500<<20), later}), "an import that has not committed")
}
