package replication

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// uptime is the clock of proofs. Unlike Go's monotonic clock it counts the time for which the machine was suspended.
func uptime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(fmt.Sprintf("read the boot clock: %v", err))
	}
	return time.Duration(now.Nano())
}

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
	return fmt.Sprintf("%s/%s/%d/%d", host, strings.TrimSpace(string(boot)), stat.Dev, stat.Ino), nil
}
