package remote

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo"
)

type countedView struct {
	repo.View
	released bool
}

func (v *countedView) Release() { v.released = true }

func TestAPollingClientKeepsOnlyItsLastView(t *testing.T) {
	ss, views := newSessions(), [3]countedView{}
	ss.begin(connection{}, root{}, &views[0])
	ss.begin(connection{}, root{}, &views[1])
	_, done := ss.use(root{}.addr, sessionIdle)
	ss.begin(connection{}, root{}, &views[2])
	done()
	require.Equal(t, [3]countedView{{released: true}, {}, {released: true}}, views, "a view that is in use stays")
}
