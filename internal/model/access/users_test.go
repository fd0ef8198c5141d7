package access

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/bcrypt"
)

func newFile(t *testing.T, rootPassword string) string {
	path := filepath.Join(t.TempDir(), "users.toml")
	file, err := RootOnly(rootPassword)
	require.NoError(t, err)
	require.NoError(t, file.Write(path))
	return path
}

func hashOf(t *testing.T, password string) string {
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.MinCost)
	require.NoError(t, err)
	return string(hash)
}

func TestOnlyTheRightPasswordGetsIn(t *testing.T) {
	longest := strings.Repeat("é", maxPassword/2)
	path := newFile(t, longest)
	users, err := Open(path, true)
	require.NoError(t, err)
	for range 2 { // the second time the password is known
		rights, refusal := users.Login(Root, longest)
		require.NoError(t, refusal)
		assert.Equal(t, Admin, rights().Role)
		for _, wrong := range [][2]string{{Root, ""}, {Root, "x"}, {Root, longest + "x"}, {"Root", longest}, {"", ""}} {
			_, refusal := users.Login(wrong[0], wrong[1])
			assert.Error(t, refusal, wrong)
		}
	}
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.NotContains(t, string(text), "é")
	assert.ErrorIs(t, bcrypt.CompareHashAndPassword([]byte(decoy), []byte("x")), bcrypt.ErrMismatchedHashAndPassword,
		"the decoy must cost a real hash")
}

func TestChangesReachOpenSessions(t *testing.T) {
	path := newFile(t, "root's")
	users, err := Open(path, true)
	require.NoError(t, err)
	change := func(edit Edit) {
		require.NoError(t, Update(path, edit))
		require.NoError(t, users.Reload())
	}
	change(Edit{Action: AddUser, User: "ann", Role: ReadWrite, Hash: hashOf(t, "first")})
	first, refusal := users.Login("ann", "first")
	require.NoError(t, refusal)

	file, err := ReadFile(path)
	require.NoError(t, err)
	file.Users["ann"] = User{ReadOnly, file.Users["ann"].Hash}
	require.NoError(t, file.Write(path))
	require.NoError(t, users.Reload())
	assert.Equal(t, ReadOnly, first().Role)

	change(Edit{Action: SetPassword, User: "ann", Hash: hashOf(t, "second")})
	assert.Equal(t, None, first().Role)
	_, refusal = users.Login("ann", "first")
	assert.Error(t, refusal)
	second, refusal := users.Login("ann", "second")
	require.NoError(t, refusal)

	change(Edit{Action: RemoveUser, User: "ann"})
	assert.Equal(t, None, second().Role)
}

func TestABadFileChangesNothing(t *testing.T) {
	path := newFile(t, "secret")
	users, err := Open(path, true)
	require.NoError(t, err)
	for text, want := range map[string]string{
		"[users.root]\nrole = 'admin'":                                "has no password",
		"[users.root]\nrole = 'boss'":                                 "is not a role",
		"[users.root]\nhash = ''":                                     "set role",
		"[users.root]\nrole = 'admin'\nhash = 'pw'":                   "not a bcrypt hash",
		"[users.root]\npassword = 'pw'":                               "unknown key",
		"[users.'a:b']\nrole = 'admin'\n[users.root]\nrole = 'admin'": "a name is",
	} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		assert.ErrorContains(t, users.Reload(), want)
		_, refusal := users.Login(Root, "secret")
		assert.NoError(t, refusal)
	}
}

func TestABadFileKeepsNoRemovedUserIn(t *testing.T) {
	path := newFile(t, "secret")
	require.NoError(t, Update(path, Edit{Action: AddUser, User: "ann", Hash: hashOf(t, "first")}))
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	users, err := Open(path, true)
	require.NoError(t, err)
	root, _ := users.Login(Root, "secret")
	ann, _ := users.Login("ann", "first")

	require.NoError(t, os.WriteFile(path, []byte("[users.root]\nrole = 'boss'"), 0o600))
	require.Error(t, users.Reload())
	assert.Equal(t, []Role{Admin, None}, []Role{root().Role, ann().Role})

	require.NoError(t, os.WriteFile(path, whole, 0o600))
	require.NoError(t, users.Reload())
	mistyped := strings.Replace(string(whole), "[users.ann]", "# [users.ann]", 1) + "\n[oops"
	require.NoError(t, os.WriteFile(path, []byte(mistyped), 0o600))
	require.Error(t, users.Reload())
	assert.Equal(t, []Role{Admin, None}, []Role{root().Role, ann().Role})

	require.NoError(t, os.Remove(path))
	require.ErrorContains(t, users.Reload(), "nobody can log in")
	assert.Equal(t, []Role{None, None}, []Role{root().Role, ann().Role})

	require.NoError(t, os.WriteFile(path, whole, 0o600))
	require.NoError(t, users.Reload())
	assert.Equal(t, []Role{Admin, ReadOnly}, []Role{root().Role, ann().Role})
}

func TestRootNeedsNoPasswordOnlyOnLoopback(t *testing.T) {
	users, err := Open("", false)
	require.NoError(t, err)
	_, refusal := users.Login(Root, "")
	assert.NoError(t, refusal)
	_, err = Open("", true)
	assert.Error(t, err)
}

func TestConcurrentUpdatesAllLand(t *testing.T) {
	path := newFile(t, "")
	var updates sync.WaitGroup
	for i := range 8 {
		updates.Go(func() {
			assert.NoError(t, Update(path, Edit{Action: AddUser, User: fmt.Sprint("user", i)}))
		})
	}
	updates.Wait()
	file, err := ReadFile(path)
	require.NoError(t, err)
	assert.Len(t, file.Users, 9)
}

// A pool that reconnects to a restarted node sends more logins than could each be hashed within hashingWait.
func TestACrowdWithTheRightPasswordAllGetsIn(t *testing.T) {
	users, err := Open(newFile(t, "secret"), true)
	require.NoError(t, err)
	var logins sync.WaitGroup
	var refused atomic.Int64
	gate := make(chan struct{})
	for range 1000 {
		logins.Go(func() {
			<-gate
			if _, refusal := users.Login(Root, "secret"); refusal != nil {
				refused.Add(1)
			}
		})
	}
	close(gate)
	logins.Wait()
	assert.Zero(t, refused.Load())
}

func TestAFileThatListsNobodyRemovesEverybody(t *testing.T) {
	for text, want := range map[string]string{
		"": "at least one user", "# [users.root]": "at least one user", "format = 1\n[user.root]": "unknown key",
	} {
		path := newFile(t, "secret")
		users, err := Open(path, true)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		require.ErrorContains(t, users.Reload(), want)
		_, err = users.Login(Root, "secret")
		assert.ErrorIs(t, err, ErrWrongLogin, text)
	}
}

func TestALoginThatGetsNoTurnIsNotCalledWrong(t *testing.T) {
	users, err := Open(newFile(t, "secret"), true)
	require.NoError(t, err)
	users.hashingWait = 0
	for range maxHashing {
		users.hashing <- struct{}{}
	}
	for _, name := range []string{Root, "nobody"} {
		_, err = users.Login(name, "secret")
		assert.ErrorIs(t, err, ErrBusy)
	}
}

func TestAKnownPasswordNeedsNoHashingThoughTheClusterHasANamesake(t *testing.T) {
	users, err := Open(newFile(t, "own"), true)
	require.NoError(t, err)
	g := newGroup(t)
	require.NoError(t, g.edit(Edit{Action: AddUser, User: Root, Hash: hashOf(t, "other"), Role: Admin}))
	users.read = func() *reading { return &reading{policy: g.policy()} }
	_, err = users.Login(Root, "own")
	require.NoError(t, err)

	users.hashing, users.hashingWait = nil, 0 // as if guesses took every turn
	rights, err := users.Login(Root, "own")
	require.NoError(t, err)
	assert.Zero(t, rights().Account)
}
