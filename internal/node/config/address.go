package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

// Address is where a node listens.
type Address struct {
	// Host is the name or IP address by which others reach the node.
	Host string `toml:"host,omitempty"`
	// Bind is the local address to listen on, if that is not Host.
	Bind     string `toml:"bind,omitempty"`
	PeerPort int    `toml:"peer_port,omitempty"`
	SQLPort  int    `toml:"sql_port,omitempty"`
	HTTPPort int    `toml:"http_port,omitempty"`
}

// DefaultAddress is the address of a file that names none.
func DefaultAddress() Address {
	return Address{Host: "127.0.0.1", PeerPort: 7401, SQLPort: 3306, HTTPPort: 7400}
}

// Peer is the host and port at which other nodes reach the node.
func (a Address) Peer() string { return hostPort(a.Host, a.PeerPort) }

// SQL is the host and port for MySQL clients.
func (a Address) SQL() string { return hostPort(a.Host, a.SQLPort) }

// HTTP is the host and port for operators and Dolt clients.
func (a Address) HTTP() string { return hostPort(a.Host, a.HTTPPort) }

// Local is the address to listen on for one of the ports.
func (a Address) Local(port int) string { return hostPort(cmp.Or(a.Bind, a.Host), port) }

// Exposed reports whether the node listens beyond loopback. Clients must then use TLS and a password.
func (a Address) Exposed() bool { return !IsLoopback(cmp.Or(a.Bind, a.Host)) }

// IsLoopback reports whether host can only mean this machine. It asks no resolver.
func IsLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && ip.IsLoopback()
}

func hostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// CheckHostPort refuses what is not "host:port".
func CheckHostPort(key, address string) error {
	host, digits, err := net.SplitHostPort(address)
	if port, _ := strconv.Atoi(digits); err != nil || !isHost(host) || port < 1 || port > 65535 {
		return fmt.Errorf(`%s: %q is not an address; write "HOST:PORT"`, key, address)
	}
	return nil
}

var validHost = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,252}$`)

func isHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || validHost.MatchString(host)
}

func (a Address) check() error {
	if ip, _ := netip.ParseAddr(a.Host); !isHost(a.Host) || ip.IsUnspecified() {
		return fmt.Errorf("host: others cannot reach %q; give a name or IP address without a port, "+
			"and use bind to listen on all interfaces", a.Host)
	}
	if a.Bind != "" && !isHost(a.Bind) {
		return fmt.Errorf(`bind: %q is not a local address; write one without a port, such as "0.0.0.0"`, a.Bind)
	}
	if a.PeerPort == a.SQLPort || a.PeerPort == a.HTTPPort || a.SQLPort == a.HTTPPort {
		return errors.New("peer_port, sql_port, http_port: two are the same; give each its own")
	}
	return errors.Join(within("peer_port", a.PeerPort, 1, 65535), within("sql_port", a.SQLPort, 1, 65535),
		within("http_port", a.HTTPPort, 1, 65535))
}
