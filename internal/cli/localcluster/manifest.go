package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/status"
)

// ManifestName is the file in a cluster's directory that says where its nodes are.
const ManifestName = "cluster.json"

// Manifest is the content of that file.
type Manifest struct {
	Nodes []Listing `json:"nodes"`
}

// Listing is one node of a Manifest.
type Listing struct {
	Name string      `json:"name"`
	Role status.Role `json:"role"`
	PID  int         `json:"pid"`
	SQL  string      `json:"sql"`
	HTTP string      `json:"http"`
	Data string      `json:"data"`
	// Upstreams are names.
	Upstreams []string `json:"upstreams"`
	Command   []string `json:"command"`
}

// Manifest describes the cluster as it is now.
func (c *Cluster) Manifest() Manifest {
	c.mu.Lock()
	defer c.mu.Unlock()
	var m Manifest
	for i, n := range c.nodes {
		upstreams := append([]string{}, c.topology.Nodes[i].Upstreams...)
		m.Nodes = append(m.Nodes, Listing{n.Name, n.Role, n.PID(), n.SQL, n.HTTP, n.Data, upstreams, n.Command()})
	}
	return m
}

// ManifestPath is where WriteManifest writes.
func (c *Cluster) ManifestPath() string { return filepath.Join(c.opts.Dir, ManifestName) }

// ClientOptionsName is a file in each node's directory for the --defaults-file option of MySQL clients.
const ClientOptionsName = "my.cnf"

// WriteManifest tells other programs that the cluster is ready.
func (c *Cluster) WriteManifest() error {
	for _, n := range c.Nodes() {
		host, port, _ := net.SplitHostPort(n.SQL)
		options := fmt.Appendf(nil, "[client]\nprotocol=tcp\nhost=%s\nport=%s\nuser=%s\n", host, port, access.Root)
		if err := os.WriteFile(filepath.Join(filepath.Dir(n.Config), ClientOptionsName), options, 0o644); err != nil {
			return err
		}
	}
	text, err := json.MarshalIndent(c.Manifest(), "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(c.ManifestPath(), append(text, '\n'), 0o644)
}

// RemoveManifest undoes WriteManifest.
func (c *Cluster) RemoveManifest() error {
	if err := os.Remove(c.ManifestPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ReadManifest reads the file at path.
func ReadManifest(path string) (m Manifest, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return m, err
	}
	if err := json.Unmarshal(text, &m); err != nil {
		return m, fmt.Errorf("%s: %w", path, err)
	}
	if len(m.Nodes) == 0 {
		return m, fmt.Errorf("%s lists no nodes", path)
	}
	return m, nil
}
