// Package access is the one set of users that SQL, HTTP and the Dolt remote share.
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
	ReadOnly              // query, clone, read the status and the change feed
	ReadWrite             // also write and push
	Admin                 // also operate the cluster
)

var roleNames = []string{"none", "read-only", "read-write", "admin"}

func (r Role) String() string { return roleNames[r] }

// MarshalText gives the form of String.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads the name of any role but None.
func (r *Role) UnmarshalText(text []byte) error {
	i := slices.Index(roleNames, strings.ToLower(string(text)))
	if i <= int(None) {
		return fmt.Errorf("%q is not a role: use read-only, read-write or admin", text)
	}
	*r = Role(i)
	return nil
}
