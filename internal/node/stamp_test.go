package node

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/stretchr/testify/require"
)

func TestAFileOfTheSameSizeAndTimeHasAnotherStamp(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users.toml")
	deploy := func(text string) fileStamp {
		require.NoError(t, errors.Join(os.WriteFile(path, []byte(text), 0o600), os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0))))
		return fileStamp{}.next(path)
	}
	require.NotEqual(t, deploy("old"), deploy("new"))
	require.Equal(t, fileStamp{}.next(path), fileStamp{}.next(path))
}

// It lowers a limit of the whole process, and so is not parallel.
func TestALackOfDescriptorsShutsAccountsOutOnlyIfTheirFileHasChanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users.toml")
	require.NoError(t, os.WriteFile(path, []byte("[users.root]\nrole = 'admin'\n"), 0o600))
	users, err := access.Open(path, false)
	require.NoError(t, err)
	n := &Node{users: users, read: fileStamps{users: fileStamp{}.next(path)}}

	var usual syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) }()

	require.NoError(t, n.reloadUsers(n.read.users.next(path)))
	require.False(t, users.ShutOut())

	require.NoError(t, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)))
	require.ErrorIs(t, n.reloadUsers(n.read.users.next(path)), syscall.EMFILE)
	require.True(t, users.ShutOut())
}

// Tokens must not end for makers that were missing only meanwhile.
func TestAUsersFileThatWasUnreadableDuringALookIsNoticedAfterIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users.toml")
	require.NoError(t, os.WriteFile(path, []byte("[users.root]\nrole = 'admin'\n"), 0o600))
	users, err := access.Open(path, false)
	require.NoError(t, err)
	fromBefore := users.WatchShutOut()
	require.NoError(t, os.Rename(path, path+".away"))
	require.Error(t, users.Reload())
	fromMeanwhile := users.WatchShutOut()
	require.NoError(t, os.Rename(path+".away", path))
	require.NoError(t, users.Reload())
	require.Equal(t, []bool{true, true, false}, []bool{fromBefore(), fromMeanwhile(), users.WatchShutOut()()})
}
