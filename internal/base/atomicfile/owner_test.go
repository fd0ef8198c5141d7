package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func stat(t *testing.T, path ...string) fs.FileInfo {
	info, err := os.Stat(filepath.Join(path...))
	require.NoError(t, err)
	return info
}

func TestAReplacedFileKeepsItsModeAndItsLinks(t *testing.T) {
	dir := t.TempDir()
	file, link := filepath.Join(dir, "file"), filepath.Join(dir, "link")
	require.NoError(t, errors.Join(Write(file, []byte("old"), 0o640), os.Symlink("file", link)))
	require.NoError(t, Write(link, []byte("new"), 0o600))
	content, err := os.ReadFile(file)
	require.NoError(t, err)
	assert.Equal(t, "new", string(content))
	assert.Equal(t, fs.FileMode(0o640), stat(t, file).Mode())
}

func TestRootLeavesFilesToTheirOwner(t *testing.T) {
	if os.Geteuid() != rootID {
		t.Skip("only root can give a file away")
	}
	dir, node, other := t.TempDir(), owner{4001, 4002}, owner{4003, 4004}
	at := func(name string) string { return filepath.Join(dir, name) }
	require.NoError(t, errors.Join(
		os.WriteFile(at("key"), nil, 0o600), os.WriteFile(at("users"), nil, 0o600),
		os.Chown(at("users"), other.user, other.group), os.Chown(dir, node.user, node.group),
		Write(at("users"), nil, 0o600), Write(at("new"), nil, 0o600),
	))
	assert.Equal(t, other, ownerOf(stat(t, at("users"))))
	assert.Equal(t, node, ownerOf(stat(t, at("new"))))

	failure := errors.New("half done")
	require.ErrorIs(t, KeepOwner(dir, func() error {
		require.NoError(t, errors.Join(os.Mkdir(at("data"), 0o700), os.WriteFile(at("data/pack"), nil, 0o600)))
		return failure
	}), failure)
	assert.Equal(t, node, ownerOf(stat(t, at("data"))))
	assert.Equal(t, node, ownerOf(stat(t, at("data/pack"))))
	assert.Equal(t, rootID, ownerOf(stat(t, at("key"))).user)
}

func TestRootGivesBackWhatAKilledCommandLeftInADataDirectory(t *testing.T) {
	if os.Geteuid() != rootID {
		t.Skip("only root can give a file away")
	}
	dir, elsewhere, node := t.TempDir(), filepath.Join(t.TempDir(), "key"), owner{4001, 4002}
	at := func(name string) string { return filepath.Join(dir, name) }
	require.NoError(t, errors.Join(
		os.Chown(dir, node.user, node.group), os.Mkdir(at("raft"), 0o700), os.WriteFile(at("raft/log"), nil, 0o600),
		os.WriteFile(elsewhere, nil, 0o600), os.Link(elsewhere, at("link")),
	))
	require.NoError(t, KeepOwnerOfAll(dir, func() error { return nil }))
	assert.Equal(t, node, ownerOf(stat(t, at("raft"))))
	assert.Equal(t, node, ownerOf(stat(t, at("raft/log"))))
	assert.Equal(t, rootID, ownerOf(stat(t, elsewhere)).user)
}
