package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

func command(name string, args ...string) error {
	if output, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, args, err, output)
	}
	return nil
}

// emptyDir keeps dir itself, which may be a mount point.
func emptyDir(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// backUp copies the disk of a node that is not running, and returns what puts that copy back.
func (r *rig) backUp(n *localcluster.Node) (restore func()) {
	backup, err := os.MkdirTemp(r.dir, "backup-")
	require.NoError(r.t, err)
	require.NoError(r.t, os.CopyFS(backup, os.DirFS(n.Data)))
	return func() {
		r.note(n.Name, "old disk")
		n.Kill()
		require.NoError(r.t, moveInto(n.Data, backup))
	}
}

// backUpLive takes a seed of a node, and returns what gives that to a follower. If the node is down, that does nothing.
func (r *rig) backUpLive(source *localcluster.Node) (restore func(follower *localcluster.Node)) {
	backup, err := os.MkdirTemp(r.dir, "seed-")
	require.NoError(r.t, err)
	ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
	defer cancel()
	damaged := r.wasAbused(source)
	_, err = source.Client.Seed(ctx, backup)
	return func(follower *localcluster.Node) {
		if err != nil {
			_ = os.RemoveAll(backup) // the node may still be writing there
			return
		}
		follower.Kill()
		require.NoError(r.t, moveInto(follower.Data, backup))
		// Until it was copied, the seed shared its files with the source, and so any damage to them.
		damaged = damaged || r.wasAbused(source)
		if damaged {
			r.abuse(follower)
		}
		r.run.Fault(follower.Name, checker.Fault{Kind: "another's disk", DamagesDisk: damaged})
	}
}

// moveInto replaces the content of dir, durably: a later power loss must take only what the node itself has not synced.
func moveInto(dir, from string) error {
	err := errors.Join(emptyDir(dir), os.CopyFS(dir, os.DirFS(from)), os.RemoveAll(from))
	return errors.Join(err, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	}))
}

// flipByte inverts one written byte, at random, in the files under dir that pick accepts. It says which, if there was
// any.
func flipByte(dir string, pick func(path string) bool, random *rand.Rand) (where string, err error) {
	var paths []string
	sizes := map[string]int64{}
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && pick(path) {
			paths, sizes[path] = append(paths, path), info.Size()
		}
		return nil // a running node removes files under our feet
	})
	random.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	if random.IntN(2) == 0 { // most bytes are in the largest file, but most kinds of file are small
		slices.SortStableFunc(paths, func(a, b string) int { return cmp.Compare(sizes[b], sizes[a]) })
	}
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		for len(content) > 0 && content[len(content)-1] == 0 { // space that is reserved but not written
			content = content[:len(content)-1]
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			continue
		}
		if len(content) > 0 {
			offset := random.IntN(len(content))
			where = fmt.Sprintf("byte %d of %d in %s", offset, len(content), filepath.Base(path))
			_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
		}
		if err = errors.Join(err, file.Close()); err != nil || where != "" {
			return where, err
		}
	}
	return "", nil
}

// volume is a file system of a node's own, in an image file, which a test can fill or cut the power to. It needs root.
type volume struct{ image, dir string }

func newVolume(image, dir string) (*volume, error) {
	v := &volume{image, dir}
	err := errors.Join(os.MkdirAll(dir, 0o755), os.WriteFile(image, nil, 0o600), os.Truncate(image, 4<<30))
	if err == nil {
		err = command("mkfs.ext4", "-q", "-m", "0", "-J", "size=8", "-N", "20000", image)
	}
	if err == nil {
		err = v.mount()
	}
	return v, err
}

// mount leaves it to the node to make anything durable: the file system does not commit of its own accord within a
// test.
func (v *volume) mount() error {
	// With its own option "loop", mount asks every loop device of the machine for its file, and hangs if one is stuck.
	output, err := exec.Command("losetup", "--find", "--show", v.image).CombinedOutput()
	if err != nil {
		return fmt.Errorf("losetup %s: %w: %s", v.image, err, output)
	}
	device := strings.TrimSpace(string(output))
	err = command("mount", "-o", "discard,commit=600,noauto_da_alloc,noinit_itable", device, v.dir)
	return errors.Join(err, command("losetup", "--detach", device)) // which takes effect at the unmount
}

// unmount waits out any child of the test that was forked while the directory was open, and has yet to exec.
func (v *volume) unmount() (err error) {
	for range 200 {
		if err = command("umount", v.dir); err == nil {
			break
		}
		time.Sleep(50 * time.Millisecond)
	}
	return err
}

func (v *volume) remove() error { return errors.Join(v.unmount(), os.Remove(v.image)) }

// open refuses a directory that is not the root of a loop device, so that no fault can reach the machine's own disk.
func (v *volume) open() (*os.File, error) {
	const loopMajor = 7
	dir, err := os.Open(v.dir)
	if err != nil {
		return nil, err
	}
	var own, parent unix.Stat_t
	err = errors.Join(unix.Fstat(int(dir.Fd()), &own), unix.Stat(filepath.Dir(v.dir), &parent))
	if err != nil || own.Dev == parent.Dev || unix.Major(own.Dev) != loopMajor {
		return nil, errors.Join(fmt.Errorf("%s is not mounted", v.dir), err, dir.Close())
	}
	return dir, nil
}

// losePower drops every write that was not synced.
func (v *volume) losePower() error {
	const shutdown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH
	dir, err := v.open()
	if err != nil {
		return err
	}
	if err := errors.Join(unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, withoutFlush), dir.Close()); err != nil {
		return err
	}
	return errors.Join(v.unmount(), v.mount())
}

// filler is a file without a name, which takes a volume's free space. Closing it gives the space back.
type filler struct {
	fd   int
	size int64
}

func (v *volume) newFiller() (*filler, error) {
	dir, err := v.open()
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	fd, err := unix.Openat(int(dir.Fd()), ".", unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
	return &filler{fd: fd}, err
}

func (f *filler) grow() {
	for step := int64(1 << 30); step >= 1024; {
		if unix.Fallocate(f.fd, 0, f.size, step) == nil {
			f.size += step
		} else {
			step /= 4
		}
	}
}

func (f *filler) shrink(by int64) error { return unix.Ftruncate(f.fd, max(0, f.size-by)) }

func (f *filler) close() error { return unix.Close(f.fd) }

// volumesWork returns why this machine cannot give a node a volume, if it cannot.
func (r *rig) volumesWork() error {
	if os.Geteuid() != 0 {
		return errors.New("mounting a file system needs root")
	}
	v, err := newVolume(filepath.Join(r.dir, "trial.img"), filepath.Join(r.dir, "trial"))
	if err != nil {
		return err
	}
	return v.remove()
}

// volume returns the node's volume. The first time, it stops the node and moves its data there.
func (r *rig) volume(n *localcluster.Node) *volume {
	r.mu.Lock()
	v := r.volumes[n.Name]
	r.mu.Unlock()
	if v != nil {
		return v
	}
	n.Kill()
	aside := n.Data + ".aside"
	require.NoError(r.t, os.Rename(n.Data, aside))
	v, err := newVolume(filepath.Join(r.dir, n.Name+".img"), n.Data)
	require.NoError(r.t, err)
	r.mu.Lock()
	r.volumes[n.Name] = v
	r.mu.Unlock()
	require.NoError(r.t, moveInto(n.Data, aside))
	require.NoError(r.t, n.Start())
	return v
}

func (r *rig) hasVolume(n *localcluster.Node) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.volumes[n.Name] != nil
}
