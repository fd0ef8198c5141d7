package access

import (
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// catalogView has the policy of a group, and the names of some databases.
type catalogView struct {
	repo.View
	group     *group
	databases *[]string
}

func (v catalogView) Ref(ref reflog.Ref) (reflog.State, error) { return v.group.refs.Ref(ref) }
func (v catalogView) Databases() ([]string, error)             { return *v.databases, nil }
func (v catalogView) Release()                                 {}

func (v catalogView) Refs(database, prefix string) iter.Seq2[reflog.LiveRef, error] {
	return v.group.refs.Refs(database, prefix)
}

func (v catalogView) Head() (head reflog.Head) {
	head.Position, head.Hash[0] = v.group.head.Position, byte(len(*v.databases))
	return head
}

func TestAGrantThatNamesTwoOldDatabasesOpensNeither(t *testing.T) {
	g := newGroup(t)
	require.NoError(t, g.edit(Edit{Action: AddUser, User: "ann", Role: Limited, Hash: hashOf(t, "secret")}))
	for _, pattern := range []Pattern{"İstanbul", "izmir/main", "atlas", "city_*"} {
		require.NoError(t, g.edit(Edit{Action: Grant, User: "ann", Role: ReadOnly, Pattern: pattern.Canonical()}))
	}
	view := catalogView{group: g, databases: &[]string{
		"Atlas", "atlas", "city_i", "city_İ", "izmir", "İzmir", "İstanbul", "istanbul",
	}}
	users, err := Open("", false)
	require.NoError(t, err)
	users.Follow(view.Head, func() repo.View { return view })
	rights, err := users.Login("ann", "secret")
	require.NoError(t, err)
	visible := func() []string {
		names, err := rights().Filter(view).Databases()
		require.NoError(t, err)
		return names
	}
	require.Equal(t, []string{"Atlas", "atlas", "city_i", "city_İ"}, visible())

	*view.databases = (*view.databases)[:7]
	require.Contains(t, visible(), "İstanbul")
}
