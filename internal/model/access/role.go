// Package access says who may do what, for SQL, HTTP and the Dolt remote alike. The cluster's users and protected refs
// are a Policy, which travels in the log. Each node may also have accounts of its own, in a File.
package access

import (
	"fmt"
	"slices"
	"strings"
)

// Role is what a user may do. Each role includes those before it.
type Role uint8

// The roles.
const (
	None      Role = iota // a user who was removed, or whose password changed
	Limited               // log in, and do only what grants on some refs allow
	Monitor               // also read the status and the metrics
	ReadOnly              // also query, clone and read the change feed
	ReadWrite             // also write and push
	Admin                 // also drop databases and operate the cluster
)

var roleNames = []string{"none", "limited", "monitor", "read-only", "read-write", "admin"}

func (r Role) String() string { return roleNames[r] }

// MarshalText gives the form of String.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads the name of a role that can be given.
func (r *Role) UnmarshalText(text []byte) error {
	i := slices.Index(roleNames, strings.ToLower(string(text)))
	if i < int(Monitor) {
		return fmt.Errorf("%q is not a role: use monitor, read-only, read-write or admin", text)
	}
	*r = Role(i)
	return nil
}
