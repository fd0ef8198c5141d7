package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// LocateRequest is the body of /v1/locate.
type LocateRequest struct {
	// Path is absolute. It need not exist.
	Path string `json:"path"`
}

// Location is where a path leads for one process. Another machine, a container, a chroot or a private /tmp gives the
// same path another Location.
type Location struct {
	// Existing is the longest beginning of the path that exists. Device and Inode are its.
	Existing string `json:"existing"`
	Device   uint64 `json:"device"`
	Inode    uint64 `json:"inode"`
	// Boot tells machines apart, which have the same inodes if they come from one image. It is empty without /proc.
	Boot string `json:"boot,omitempty"`
}

// Locate finds the Location of a path for this process.
func Locate(path string) (Location, error) {
	if !filepath.IsAbs(path) {
		return Location{}, fmt.Errorf("%q must be an absolute path", path)
	}
	path = filepath.Clean(path)
	info, err := os.Stat(path)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		return Locate(parent)
	} else if err != nil {
		return Location{}, err
	}
	stat := info.Sys().(*syscall.Stat_t)
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return Location{Existing: path, Device: stat.Dev, Inode: stat.Ino, Boot: strings.TrimSpace(string(boot))}, nil
}

// SharesMachine is true unless the two are known to be on different machines.
func (l Location) SharesMachine(other Location) bool {
	return l.Boot == other.Boot || l.Boot == "" || other.Boot == ""
}

// IsSame reports whether the path leads both processes to one place.
func (l Location) IsSame(other Location) bool {
	return l.SharesMachine(other) && l.Existing == other.Existing && l.Device == other.Device && l.Inode == other.Inode
}

// Locator serves /v1/locate.
func Locator() http.Handler {
	return Operation(func(_ context.Context, request LocateRequest) (Location, error) { return Locate(request.Path) })
}

// ErrCannotLocate comes from a node whose release has no /v1/locate.
var ErrCannotLocate = errors.New("the node's release cannot say where a path leads")

// Locate finds the Location of a path for the node.
func (c *Client) Locate(ctx context.Context, path string) (Location, error) {
	location, err := Operate[Location](ctx, c, "/v1/locate", LocateRequest{Path: path}, nil)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status == http.StatusNotFound {
		err = ErrCannotLocate
	}
	return location, err
}
