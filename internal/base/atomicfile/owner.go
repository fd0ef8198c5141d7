package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const rootID = 0

type owner struct{ user, group int }

func ownerOf(info fs.FileInfo) owner {
	stat := info.Sys().(*syscall.Stat_t)
	return owner{int(stat.Uid), int(stat.Gid)}
}

// inherit gives temp the owner and mode of the file at path. If there is none, it gets perm, and what root creates
// belongs to the directory's owner. So a command that is run with sudo does not shut a node out of its own files.
func inherit(temp *os.File, path string, perm fs.FileMode) error {
	model, err := os.Stat(path)
	switch {
	case err == nil:
		perm = model.Mode().Perm()
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case os.Geteuid() != rootID:
		return temp.Chmod(perm)
	default:
		if model, err = os.Stat(filepath.Dir(path)); err != nil {
			return err
		}
	}
	own, err := temp.Stat()
	if err != nil {
		return err
	}
	if wanted := ownerOf(model); wanted != ownerOf(own) {
		if err := temp.Chown(wanted.user, wanted.group); err != nil {
			return fmt.Errorf("%s must keep its owner and group; run this as that owner, or as root: %w", path, err)
		}
	}
	return temp.Chmod(perm)
}

// KeepOwner runs work, which writes under dir. If root does so in a directory of another account, that account gets
// all that work created, whether or not it succeeded. A dir that does not exist yet counts as its parent's.
// What was root's before, such as the authority's key, stays so.
func KeepOwner(dir string, work func() error) error {
	return keepOwner(dir, func(fs.FileInfo) bool { return true }, work)
}

// KeepOwnerOfAll is KeepOwner for a directory in which nothing is meant to be root's. So the account also gets what a
// command left that was killed, but no file that has a name elsewhere too.
func KeepOwnerOfAll(dir string, work func() error) error {
	return keepOwner(dir, func(info fs.FileInfo) bool {
		return !info.IsDir() && info.Sys().(*syscall.Stat_t).Nlink > 1
	}, work)
}

// keepOwner asks staysRoots about each file that was root's before the work.
func keepOwner(dir string, staysRoots func(fs.FileInfo) bool, work func() error) error {
	if os.Geteuid() != rootID {
		return work()
	}
	nearest := dir
	info, err := os.Stat(nearest)
	for errors.Is(err, fs.ErrNotExist) && nearest != filepath.Dir(nearest) {
		nearest = filepath.Dir(nearest)
		info, err = os.Stat(nearest)
	}
	if err != nil || ownerOf(info).user == rootID {
		return work()
	}
	existed := make(map[string]bool)
	err = forRootsFiles(dir, func(_ *os.Root, name string, _ fs.FileInfo) error {
		existed[name] = true
		return nil
	})
	if err != nil {
		return err
	}
	workErr := work()
	return errors.Join(workErr, forRootsFiles(dir, func(tree *os.Root, name string, file fs.FileInfo) error {
		if existed[name] && staysRoots(file) {
			return nil
		}
		return tree.Lchown(name, ownerOf(info).user, ownerOf(info).group)
	}))
}

// forRootsFiles visits what root owns under dir. No link leads it outside.
func forRootsFiles(dir string, visit func(tree *os.Root, name string, info fs.FileInfo) error) error {
	tree, err := os.OpenRoot(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer tree.Close()
	return fs.WalkDir(tree.FS(), ".", func(name string, _ fs.DirEntry, err error) error {
		info, statErr := tree.Lstat(name)
		if err = errors.Join(err, statErr); err == nil && ownerOf(info).user == rootID {
			err = visit(tree, name, info)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // a running node has just removed it
		}
		return err
	})
}
