package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// tellingHost notes whom the node has shown its head.
type tellingHost struct {
	idleHost
	told map[string]bool
}

func (h *tellingHost) Send(address string, m Up) {
	h.told[address] = h.told[address] || len(m.Reports) > 0
}

func (h *tellingHost) Start(job Job) {
	h.told[job.Address] = true
	h.idleHost.Start(job)
}

// The copy of a primary that tries a backup out may give out the address of the living one.
func TestAPrimaryOfAnEarlierEpochIsToldOnlyByAFollowerThatListsIt(t *testing.T) {
	const epoch, backup = 1000, 20
	for _, livingAt := range []reflog.Position{backup, backup + 5} {
		for _, upstreams := range [][]string{{"relay"}, {"relay", "living"}} {
			host := &tellingHost{told: map[string]bool{}}
			host.head.Mark = reflog.Mark{Position: epoch, Epoch: reflog.Epoch{Number: epoch, Start: epoch, After: backup}}
			f := NewFollower(0, Config{
				Self:     status.Self{Name: "replica", Role: status.Replica},
				Settings: Settings{Upstreams: upstreams, MaxStaleness: time.Minute, Discover: true},
			}, host)
			f.Connected(0, "relay", "relay")
			f.Offered(0, "relay", Offer{Sequence: 1, Head: host.head.Mark, Route: Route{
				Path: []string{"p", "relay"}, Rules: Rules{Epoch: epoch},
				Distributors: []Distributor{{Name: "p", Address: "living", Role: status.Primary}},
			}})
			f.Finished(0, host.jobs[0], 1, nil)
			f.Disconnected(0, "relay", status.Problem{})

			var dialled bool
			for now := TickInterval; now < 20*time.Second; now += TickInterval {
				f.Tick(now)
				if u := f.upstream("living"); u != nil {
					if dialled = true; !u.connected {
						f.Connected(now, "living", "p")
					}
					f.Offered(now, "living", Offer{
						Sequence: uint64(now), At: now, Head: reflog.Mark{Position: livingAt}, Route: Route{Path: []string{"p"}},
					})
				}
			}
			assert.True(t, dialled)
			assert.Equal(t, len(upstreams) == 2, host.told["living"], "at %d, listing %v", livingAt, upstreams)
		}
	}
}

// A backup on trial may have a relay at an address that the living cluster gives out.
func TestALaterEpochIsHeededFromAStrangerOnlyOnceNobodyLeadsTheNodesOwn(t *testing.T) {
	const epoch, backup, leaderLostAt = 1000, 20, 30 * time.Second
	trial := reflog.Mark{Position: epoch, Epoch: reflog.Epoch{Number: epoch, Start: epoch, After: backup}}
	for _, livingAt := range []reflog.Position{backup, backup + 5} {
		host := &idleHost{}
		host.head.Position = livingAt
		f := NewFollower(0, Config{
			Self:     status.Self{Name: "relay", Role: status.Relay},
			Settings: Settings{Upstreams: []string{"down"}, MaxStaleness: time.Minute, Discover: true},
			Distributors: []Distributor{
				{Name: "trial", Address: "trial", Role: status.Relay}, {Name: "p", Address: "p", Role: status.Primary},
			},
		}, host)
		offer := func(now time.Duration, from string, head reflog.Mark) {
			if u := f.upstream(from); u != nil {
				if !u.connected {
					f.Connected(now, from, from)
				}
				route := Route{Path: []string{from}, Rules: Rules{Epoch: head.Epoch.Number}}
				f.Offered(now, from, Offer{Sequence: uint64(now), At: now, Head: head, Route: route})
			}
		}
		isHeeded := func() bool { return f.outlived != nil || f.rules.Epoch == epoch }
		now := TickInterval
		for ; now < leaderLostAt; now += TickInterval {
			f.Tick(now)
			offer(now, "trial", trial)
			offer(now, "p", host.head.Mark)
			require.Equal(t, Drop, f.Admit(now, "trial", &reflog.Entry{Mark: trial}))
			require.False(t, isHeeded(), "at %v, with the node at %d", now, livingAt)
		}
		for ; now < leaderLostAt+10*time.Second; now += TickInterval {
			f.Tick(now)
			offer(now, "trial", trial)
		}
		assert.True(t, isHeeded(), "after a real promotion the listed upstreams may be gone for good")
	}
}
