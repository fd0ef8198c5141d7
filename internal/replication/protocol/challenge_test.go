package protocol

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
)

// askingRelay is a node in a chain, with the asks that it has sent and the ones that wait above it.
type askingRelay struct {
	provableHost
	*Follower
	onTheWay []Ask
	above    []*RelayedAsk
}

func (r *askingRelay) Send(_ string, m Up) {
	if m.Ask != nil {
		r.onTheWay = append(r.onTheWay, *m.Ask)
	}
}

// Asks and proofs are lost and overtaken at each hop. Every ask at the bottom must get a proof whose claim the primary made
// after that ask.
func TestEveryRelayedAskIsCoveredByALaterClaim(t *testing.T) {
	for seed := range uint64(50) {
		dice, now := rand.New(rand.NewPCG(seed, 0)), time.Duration(0)
		chain := make([]*askingRelay, 1+dice.IntN(4))
		for i := range chain {
			r := &askingRelay{}
			r.Follower = NewFollower(0, Config{
				Self: status.Self{Name: "relay", Role: status.Relay}, Secret: Challenge{byte(i)},
				Settings: Settings{Upstreams: []string{"up"}, MaxStaleness: time.Minute},
			}, r)
			r.Connected(0, "up", "up")
			r.Finished(0, Job{Kind: JoinCluster}, 1, nil)
			chain[i] = r
		}
		claimedAt, askedAt := map[string]time.Duration{}, map[*RelayedAsk]time.Duration{}
		for step := range uint64(600) {
			now += 20 * time.Millisecond
			isFaulty := step < 300
			for n := dice.IntN(5); isFaulty && n > 0; n-- {
				askedAt[chain[0].RelayAsk(now, Ask{Challenge: ownChallenge(Challenge{9}, dice.Uint64())})] = now
			}
			for i, r := range chain {
				r.Offered(now, "up", Offer{Sequence: step + 1, Route: Route{Path: []string{"up"}}})
				isSlow := func() bool { return isFaulty && dice.IntN(3) > 0 }
				r.onTheWay = slices.DeleteFunc(r.onTheWay, func(ask Ask) bool {
					if isSlow() {
						return dice.IntN(4) == 0
					}
					if i+1 < len(chain) {
						r.above = append(r.above, chain[i+1].RelayAsk(now, ask))
					} else {
						proof := &Proof{Ask: ask}
						claimedAt[string(proof.Claim())] = now
						r.above = append(r.above, &RelayedAsk{Ended: true, Proof: proof})
					}
					return true
				})
				r.above = slices.DeleteFunc(r.above, func(relayed *RelayedAsk) bool {
					if !relayed.Ended || isSlow() {
						return isFaulty && dice.IntN(8) == 0
					}
					r.Proved(now, "up", *relayed.Proof)
					return true
				})
			}
		}
		for relayed, at := range askedAt {
			require.NotNil(t, relayed.Proof, "seed %d", seed)
			require.Equal(t, relayed.ask, relayed.Proof.Ask)
			require.GreaterOrEqual(t, claimedAt[string(relayed.Proof.Claim())], at, "seed %d", seed)
		}
	}
}
