package access

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/bcrypt"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/reflog/reflogtest"
)

// group makes entries as the primary does.
type group struct {
	t        *testing.T
	head     reflog.Head
	refs     reflogtest.Refs
	policies Policies
}

func newGroup(t *testing.T) *group { return &group{t: t, refs: reflogtest.Refs{}} }

func (g *group) policy() *Policy {
	policy, err := g.policies.At(g.refs)
	require.NoError(g.t, err)
	return policy
}

func (g *group) submit(p reflog.Proposal) error {
	entry, err := g.policy().Next(g.head, g.refs, &p, time.Now())
	if err != nil {
		return err
	}
	decoded, err := reflog.Decode(entry.Bytes())
	require.NoError(g.t, err)
	require.Equal(g.t, p.Author.Name, decoded.User)
	g.head, err = g.head.Extend(decoded, g.refs)
	require.NoError(g.t, err)
	g.refs.Apply(entry.Changes)
	return nil
}

func (g *group) newTarget() (addr chunk.Addr) {
	copy(addr[:], fmt.Sprint(g.head.Position))
	return addr
}

func (g *group) edit(e Edit) error {
	p, err := g.policy().Propose(e, chunk.Addr{1})
	if errors.Is(err, reflog.ErrNoChange) {
		return nil
	} else if err != nil {
		return err
	}
	return g.submit(*p)
}

// write changes one ref of atlas.
func (g *group) write(author reflog.Author, name string, kind reflog.Kind) error {
	state, _ := g.refs.Ref(reflog.Ref{Database: "atlas", Name: name})
	update := reflog.Update{Name: name, Expect: state, Force: kind == reflog.Force}
	if kind != reflog.Delete {
		update.Target = g.newTarget()
	}
	return g.submit(reflog.Proposal{
		Author: author, Database: "atlas", Scope: reflog.AnyDatabase, Updates: []reflog.Update{update},
	})
}

func TestThePrimaryJudgesAWriteByThePolicyAtItsPosition(t *testing.T) {
	g, hash := newGroup(t), hashOf(t, "secret")
	require.NoError(t, g.edit(Edit{Action: AddUser, User: "bot", Hash: hash, Role: ReadOnly}))
	require.NoError(t, g.edit(Edit{Action: Grant, User: "bot", Pattern: "ATLAS/bots/*", Role: ReadWrite}))
	bot, root := g.policy().accounts["bot"].rights.Author, reflog.Author{Name: Root}

	require.NoError(t, g.write(root, "refs/heads/main", reflog.Create))
	require.NoError(t, g.write(bot, "refs/heads/bots/1", reflog.Create))
	require.NoError(t, g.write(bot, "refs/tags/bots/1", reflog.Create))
	for _, name := range []string{
		"refs/heads/main", "refs/heads/bots", "refs/heads/Bots/2", "properties/default-branch",
	} {
		assert.ErrorIs(t, g.write(bot, name, reflog.Move), ErrDenied, name)
	}
	assert.ErrorIs(t, g.submit(reflog.Proposal{Author: bot, Database: "atlas", Scope: reflog.DropDatabase}), ErrDenied)

	require.NoError(t, g.edit(Edit{Action: Protect, Pattern: "atlas/bots/1"}))
	for _, author := range []reflog.Author{bot, root, {}} {
		assert.NoError(t, g.write(author, "refs/heads/bots/1", reflog.Move))
		assert.ErrorIs(t, g.write(author, "refs/heads/bots/1", reflog.Force), ErrDenied)
		assert.ErrorIs(t, g.write(author, "refs/tags/bots/1", reflog.Delete), ErrDenied)
	}
	assert.ErrorIs(t, g.submit(reflog.Proposal{Author: root, Database: "atlas", Scope: reflog.DropDatabase}), ErrDenied)

	require.NoError(t, g.edit(Edit{Action: RemoveUser, User: "bot"}))
	assert.ErrorIs(t, g.write(bot, "refs/heads/bots/1", reflog.Move), ErrDenied)
	assert.ErrorIs(t, g.edit(Edit{Action: AddUser, User: "bot", Hash: hash, Role: Admin}), ErrEnded)
	require.NoError(t, g.edit(Edit{Action: AddUser, User: "bot", Hash: hashOf(t, "secret"), Role: Admin}))
	assert.ErrorIs(t, g.write(bot, "refs/heads/bots/1", reflog.Move), ErrDenied, "the namesake is another account")
}

func TestAProtectionIsNotLostToItsSpelling(t *testing.T) {
	g := newGroup(t)
	require.NoError(t, g.write(reflog.Author{}, "refs/heads/release/One", reflog.Create))
	require.NoError(t, g.edit(Edit{Action: Protect, Pattern: "atlas/Release/o*"}))
	assert.ErrorIs(t, g.write(reflog.Author{}, "refs/heads/release/One", reflog.Delete), ErrDenied)
	assert.ErrorContains(t, g.edit(Edit{Action: Protect, Pattern: "atlas/refs/heads/main"}), "leave out refs/heads/")
}

func TestEditsAgreeWithAPlainModel(t *testing.T) {
	g, random, hash := newGroup(t), rand.New(rand.NewPCG(1, 2)), hashOf(t, "secret")
	names := []string{"a", "a.b", "ab"}
	patterns := []Pattern{"*", "atlas", "atlas/a", "atlas/a/b", "at*/read-only/*"}
	actions := []Action{AddUser, SetPassword, RemoveUser, Grant, Grant, Grant, Revoke, Protect, Unprotect}
	users, protected := map[string]Grants{}, map[Pattern]bool{}
	for range 2000 {
		e := Edit{
			Action: actions[random.IntN(len(actions))], User: names[random.IntN(len(names))], Hash: hash,
			Pattern: patterns[random.IntN(len(patterns))], Role: ReadOnly + Role(random.IntN(2)),
		}
		grants, exists := users[e.User]
		valid := exists
		switch e.Action {
		case AddUser:
			if valid = !exists; valid {
				users[e.User] = Grants{Everything: e.Role}
			}
		case RemoveUser:
			delete(users, e.User)
		case Grant:
			if exists {
				grants[e.Pattern] = e.Role
			}
		case Revoke:
			valid = grants[e.Pattern] != None
			delete(grants, e.Pattern)
		case Protect:
			valid, protected[e.Pattern] = true, true
		case Unprotect:
			valid = protected[e.Pattern]
			delete(protected, e.Pattern)
		}
		require.Equal(t, valid, g.edit(e) == nil, e)
		require.Equal(t, users, g.policy().Users(), e)
		require.ElementsMatch(t, slices.Collect(maps.Keys(protected)), g.policy().Protected, e)
	}
}

// Any account may have been imported, also under a name that was used before.
func TestTheFirstPasswordOfEveryAccountEnds(t *testing.T) {
	g := newGroup(t)
	hashed := func() string {
		hash, err := bcrypt.GenerateFromPassword([]byte("a password"), bcrypt.MinCost)
		require.NoError(t, err)
		return string(hash)
	}
	for _, changes := range []int{0, 0, 1, 0, 20, 1} {
		first, facts := Edit{Action: AddUser, User: "eve", Hash: hashed()}, len(g.policy().facts)
		require.NoError(t, g.edit(first))
		require.NoError(t, g.edit(Edit{Action: SetPassword, User: "eve", Hash: first.Hash}))
		for range changes {
			require.NoError(t, g.edit(Edit{Action: SetPassword, User: "eve", Hash: hashed()}))
		}
		require.NoError(t, g.edit(Edit{Action: RemoveUser, User: "eve"}))
		require.ErrorIs(t, g.edit(first), ErrEnded)
		require.Len(t, g.policy().facts, max(facts, 1)+1, "later passwords leave nothing behind")
	}
}

func TestADescriptionOfAChangeNamesWhomItConcernsAndNoHash(t *testing.T) {
	g := newGroup(t)
	hash, err := bcrypt.GenerateFromPassword([]byte("a long password"), bcrypt.MinCost)
	require.NoError(t, err)
	for _, c := range []struct {
		edit Edit
		want string
	}{
		{Edit{Action: AddUser, User: "mallory", Hash: string(hash), Role: ReadWrite}, "a change of the user mallory"},
		{Edit{Action: RemoveUser, User: "mallory"}, "a change of the user mallory"},
		{Edit{Action: Protect, Pattern: "atlas/main"}, "a change of the protection of atlas/main"},
	} {
		p, err := g.policy().Propose(c.edit, chunk.Addr{1})
		require.NoError(t, errors.Join(err, g.edit(c.edit)))
		assert.Equal(t, []string{c.want}, Describe(p.Updates))
	}
}
