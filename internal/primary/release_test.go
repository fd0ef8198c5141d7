package primary

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

func TestNewCommandsWaitForAVoterOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, nil)
	leader, others := r.roles()
	r.await("all to say what they know", func() bool { return leader.checkUpgraded(t.Context()) == nil })

	old := others[0]
	old.stop()
	require.NoError(t, leader.checkUpgraded(t.Context()), "a voter that is down keeps its release")
	r.await("the link to end", func() bool { return leader.links.isDown(old.voter.Name) })
	r.await("the refusal", func() bool {
		leader.rooms.note(old.voter.Name, room{})
		return leader.checkUpgraded(t.Context()) != nil
	})
	r.await("the silent voter to stop counting", func() bool {
		return leader.checkUpgraded(repo.Commanded(t.Context())) == nil
	})
	require.Error(t, leader.checkUpgraded(t.Context()), "it may only be paused, and nobody has asked to go on without it")
	old.start()
	r.await("the upgrade to be heard", func() bool {
		heard, _ := leader.rooms.of(old.voter.Name)
		return heard.Commands == commandLevel
	})
	require.NoError(t, leader.checkUpgraded(t.Context()))
}

func TestWatchesAreLeftOutOnlyForAVoterThatIsKnownToBeOlder(t *testing.T) {
	t.Parallel()
	r := newRig(t, 5, nil)
	leader, others := r.roles()
	asked := others[0]
	for _, n := range r.nodes {
		n.stop()
	}
	asked.start() // so it has heard from nobody
	watching := &reflog.Proposal{Database: database, Watches: []reflog.Watch{{Name: "*"}}}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := asked.withKnownWatches(ended, watching)
	require.ErrorIs(t, err, repo.ErrUnavailable)

	levels := map[string]int{}
	for _, n := range r.nodes {
		levels[n.voter.Name] = commandLevel
	}
	asked.rooms.note(leader.voter.Name, room{Commands: commandLevel, Levels: levels})
	p, err := asked.withKnownWatches(ended, watching)
	require.NoError(t, err, "the leader's word for the others will do")
	require.Equal(t, watching.Watches, p.Watches)

	asked.rooms.note(others[1].voter.Name, room{})
	p, err = asked.withKnownWatches(ended, watching)
	require.NoError(t, err)
	require.Empty(t, p.Watches)
}
