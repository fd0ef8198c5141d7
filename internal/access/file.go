package access

import (
	"errors"
	"fmt"
	"regexp"

	"golang.org/x/crypto/bcrypt"

	"github.com/relaychain/relaychain/internal/tomlfile"
)

// Root is the admin that a new cluster starts with.
const Root = "root"

// MySQL limits a name to 32 characters, and HTTP Basic authentication cannot carry a colon in one.
var validName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.@-]{0,31}$`)

// File is the content of a users file.
type File struct {
	Format tomlfile.Format `toml:"format"`
	Users  map[string]User `toml:"users"`
}

// User is one account.
type User struct {
	Role Role `toml:"role"`
	// Hash is the bcrypt hash of the password. It is empty for a user without one, who is only allowed on loopback.
	Hash string `toml:"hash"`
}

// NewUser hashes password, which may be empty.
func NewUser(role Role, password string) (User, error) {
	if password == "" {
		return User{Role: role}, nil
	}
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
	return User{Role: role, Hash: string(hash)}, err
}

// RootOnly returns a file whose one user is Root.
func RootOnly(password string) (File, error) {
	root, err := NewUser(Admin, password)
	return File{Users: map[string]User{Root: root}}, err
}

// ReadFile reads and checks a users file.
func ReadFile(path string) (File, error) {
	var f File
	if err := tomlfile.Read(path, &f); err != nil {
		return f, err
	}
	if err := f.check(); err != nil {
		return f, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

// Write checks f and replaces the file at path with it.
func (f File) Write(path string) error {
	f.Format = tomlfile.Current
	if err := f.check(); err != nil {
		return err
	}
	return tomlfile.Write(path, f, 0o600)
}

func (f File) check() error {
	if len(f.Users) == 0 {
		return errors.New("there must be at least one user")
	}
	for name, user := range f.Users {
		if !validName.MatchString(name) {
			return fmt.Errorf("user %q: a name is 1 to 32 letters, digits and _ . @ -", name)
		}
		if user.Role == None || user.Role > Admin {
			return fmt.Errorf("user %q: set role to read-only, read-write or admin", name)
		}
		if _, err := bcrypt.Cost([]byte(user.Hash)); err != nil && user.Hash != "" {
			return fmt.Errorf("user %q: hash is not a bcrypt hash; set the password with `relaychain user passwd`", name)
		}
	}
	return f.Format.Check()
}
