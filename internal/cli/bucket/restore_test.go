package bucket

import (
	"context"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestARestoreByRootThatWasKilledLeavesNothingToRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	const account = 65534
	home := t.TempDir()
	dir := filepath.Join(home, "data")
	require.NoError(t, os.Chown(home, account, account))
	isAccounts := func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && info.Sys().(*syscall.Stat_t).Uid == account
	}
	serve(t, func(w http.ResponseWriter, _ *http.Request) {
		assert.True(t, isAccounts(dir), "a kill would now leave the directory to root")
		w.WriteHeader(http.StatusForbidden)
	})
	t.Setenv("AWS_REGION", "here")
	restore := func(ctx context.Context, p place) error {
		l := list{Export: httpapi.Export{Files: []httpapi.File{{Name: "MANIFEST", Size: 1}}}}
		_, err := p.fetch(ctx, l, dir, func(httpapi.Progress) {})
		return err
	}
	require.Error(t, run(t, defaultPatience, restore))
	require.NoError(t, os.Chown(filepath.Join(dir, unfinishedDir), 0, 0))
	require.Error(t, run(t, defaultPatience, restore))
	require.NoError(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		assert.True(t, isAccounts(path), path)
		return err
	}))
}
