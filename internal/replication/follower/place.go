package follower

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// PlaceOf identifies a data directory on this boot of this machine. See protocol.Join.
func PlaceOf(dir string) (string, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	host, err := os.Hostname()
	if err != nil {
		return "", err
	}
	var stat unix.Stat_t
	if err := unix.Stat(dir, &stat); err != nil {
		return "", fmt.Errorf("stat %s: %w", dir, err)
	}
	return protocol.Place(host, strings.TrimSpace(string(boot)), stat.Dev, stat.Ino, dir), nil
}
