package primary

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewCommandsWaitForAVoterOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, nil)
	leader, others := r.roles()
	r.await("all to say what they know", func() bool { return leader.checkUpgraded() == nil })

	old := others[0]
	old.stop()
	require.NoError(t, leader.checkUpgraded(), "a voter that is down keeps its release")
	r.await("the link to end", func() bool { return leader.links.isDown(old.voter.Name) })
	r.await("the refusal", func() bool {
		leader.rooms.note(old.voter.Name, room{})
		return leader.checkUpgraded() != nil
	})
	r.await("the silent voter to stop counting", func() bool { return leader.checkUpgraded() == nil })
	old.start()
	r.await("the upgrade to be heard", func() bool {
		heard, _ := leader.rooms.of(old.voter.Name)
		return heard.Commands == commandLevel
	})
	require.NoError(t, leader.checkUpgraded())
}
