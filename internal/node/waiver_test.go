package node

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
)

func TestAJoinedReplicasWaiverLastsFromTheLeadersWordUntilItIsSwitchedOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cutOff, granted, recorded, applied atomic.Bool
		w := &waiver{name: "web.k3f9x2ab", asked: make(chan struct{}, 1), apply: applied.Store, isGranted: granted.Load}
		w.cluster = func(context.Context) (status.Cluster, error) {
			if cutOff.Load() {
				return status.Cluster{}, errors.New("cut off")
			}
			var self status.Member
			self.Name, self.Unbounded = w.name, recorded.Load()
			return status.Cluster{Nodes: []status.Member{self}}, nil
		}
		go w.run(t.Context())
		settles := func(heeded bool, why string) {
			time.Sleep(time.Minute)
			require.Equal(t, heeded, applied.Load(), why)
		}
		w.want(false)
		w.want(true)
		settles(false, "the leader has yet to commit it")
		recorded.Store(true)
		settles(false, "a node that could be promoted has yet to hear of it")
		granted.Store(true)
		settles(true, "now all have")
		cutOff.Store(true)
		w.want(true)
		settles(true, "another setting has changed")
		w.want(false)
		w.want(true)
		settles(false, "the leader may have heard that it was off")
	})
}

func TestAJoinedReplicaHeedsALooserLimitOnceItIsInTheRoster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l leeway
		var recorded, applied atomic.Int64
		w := &waiver{name: "web.k3f9x2ab", apply: func(bool) { applied.Store(int64(l.bound(time.Hour))) }}
		w.cluster = func(context.Context) (status.Cluster, error) {
			var self status.Member
			self.Name, self.StalenessLimit = w.name, time.Duration(recorded.Load())
			return status.Cluster{Nodes: []status.Member{self}}, nil
		}
		go l.run(t.Context(), w)
		l.want(time.Minute)
		l.want(time.Hour)
		time.Sleep(time.Minute)
		require.Equal(t, time.Minute, l.bound(time.Hour))
		recorded.Store(int64(time.Hour))
		time.Sleep(time.Minute)
		require.EqualValues(t, time.Hour, applied.Load())
		l.want(time.Second)
		require.Equal(t, time.Second, l.bound(time.Hour))
	})
}
