package primary

import (
	"testing"

	"github.com/stretchr/testify/require"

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
