package protocol

import (
	"slices"
	"time"
)

const (
	// maxWaiting bounds the asks from below that wait at a relay, and maxSent a node's own that have no answer. The oldest
	// are given up.
	maxWaiting = 1 << 16
	maxSent    = 1 << 11
)

// RelayedAsk is an ask from below, which waits for the answer to one that this node makes after it.
type RelayedAsk struct {
	ask Ask
	// Ended is set with Proof, which stays nil if the ask was given up.
	Ended bool
	Proof *Proof
}

// sentAsk is an ask of this node, with those from below that its Challenge covers.
type sentAsk struct {
	Ask
	covers []*RelayedAsk
}

// RelayAsk asks for a proof on behalf of a node below.
func (f *Follower) RelayAsk(now time.Duration, ask Ask) *RelayedAsk {
	state, relayed := &f.freshness, &RelayedAsk{ask: ask}
	if len(state.waiting) == maxWaiting {
		state.waiting[0].Ended, state.waiting = true, state.waiting[1:]
	}
	state.waiting = append(state.waiting, relayed)
	f.WantProof(now)
	return relayed
}

// nextAsk covers all that wait, since any earlier ask may be lost.
func (f *Follower) nextAsk() Ask {
	state := &f.freshness
	sent := sentAsk{Ask{ID: state.last.ID + 1, At: f.now, Shown: f.position()}, state.waiting}
	sent.Challenge = f.treeOf(sent).root()
	state.sent = append(state.sent[max(0, len(state.sent)+1-maxSent):], sent)
	return sent.Ask
}

func (f *Follower) treeOf(sent sentAsk) challengeTree {
	return newChallengeTree(ownChallenge(f.config.Secret, sent.ID), sent.covers)
}

// answerRelayed gives the proof of sent[i] to the asks that it covers, and forgets that ask and the earlier ones.
func (f *Follower) answerRelayed(i int, proof Proof) {
	state := &f.freshness
	tree := f.treeOf(state.sent[i])
	for leaf, relayed := range state.sent[i].covers {
		if !relayed.Ended {
			passed := proof
			passed.Ask, passed.Path = relayed.ask, slices.Concat(tree.path(1+leaf), proof.Path)
			relayed.Ended, relayed.Proof = true, &passed
		}
	}
	state.sent = slices.Delete(state.sent, 0, i+1)
	for len(state.waiting) > 0 && state.waiting[0].Ended {
		state.waiting = state.waiting[1:]
	}
}
