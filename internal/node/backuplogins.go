package node

import (
	"net/netip"
	"os"
	"slices"

	"github.com/prometheus/procfs"
)

// isOwnAccount reports whether the client at an address, which has called one of some ports, could read this process's
// files anyway: its socket belongs to the same account of the machine, or to root.
func isOwnAccount(address string, ports ...int) bool {
	client, _ := netip.ParseAddrPort(address) // an invalid one matches no socket
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return false
	}
	const readings = 5 // the kernel may skip a socket while others are closed
	//nolint:staticcheck // these are deprecated as slow, and only a backup's logins use them
	for _, read := range slices.Repeat([]func() (procfs.NetTCP, error){proc.NetTCP, proc.NetTCP6}, readings) {
		sockets, _ := read() // a machine may lack IPv6
		for _, s := range sockets {
			host, _ := netip.AddrFromSlice(s.LocalAddr)
			// A socket that its process has closed has no inode, and may be listed as root's.
			if host.Unmap() == client.Addr().Unmap() && s.LocalPort == uint64(client.Port()) &&
				slices.Contains(ports, int(s.RemPort)) && s.Inode != 0 {
				return s.UID == 0 || s.UID == uint64(os.Geteuid())
			}
		}
	}
	return false
}
