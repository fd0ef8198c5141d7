package access

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"syscall"

	"golang.org/x/crypto/bcrypt"

	"github.com/relaychain/relaychain/internal/base/tomlfile"
)

// Root is the admin that a new cluster starts with.
const Root = "root"

// MySQL limits a name to 32 characters, and HTTP Basic authentication cannot carry a colon in one.
var validName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.@-]{0,31}$`)

// File is the content of a users file: the accounts of one node, which work whatever the cluster's policy says. It may
// have no accounts.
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

// Hash returns the bcrypt hash of a password, or "" for an empty password.
func Hash(password string) (string, error) {
	if password == "" {
		return "", nil
	}
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
	return string(hash), err
}

// RootOnly returns a file whose one user is Root.
func RootOnly(password string) (File, error) {
	hash, err := Hash(password)
	return File{Users: map[string]User{Root: {Role: Admin, Hash: hash}}}, err
}

// ReadFile reads and checks a users file.
func ReadFile(path string) (File, error) {
	f := File{Users: map[string]User{}}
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

// Update changes the users file at path. Concurrent updates take turns.
func Update(path string, edit Edit) error {
	lock, err := lockFile(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	f, err := ReadFile(path)
	if err != nil {
		return err
	}
	if err := f.apply(edit); err != nil {
		return err
	}
	return f.Write(path)
}

// lockFile locks the users file itself, since a separate lock file would belong to whichever system user came first. If
// the last holder has replaced the file, lockFile locks the new one.
func lockFile(path string) (*os.File, error) {
	for {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		lockErr := syscall.Flock(int(file.Fd()), syscall.LOCK_EX)
		locked, lockedErr := file.Stat()
		current, currentErr := os.Stat(path)
		if err := errors.Join(lockErr, lockedErr, currentErr); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		if os.SameFile(locked, current) {
			return file, nil
		}
		_ = file.Close()
	}
}

func (f File) apply(e Edit) error {
	user, exists := f.Users[e.User]
	switch {
	case e.Action == AddUser && exists:
		return fmt.Errorf("user %q exists already", e.User)
	case e.Action == AddUser:
		f.Users[e.User] = User{Role: cmp.Or(e.Role, ReadOnly), Hash: e.Hash}
	case !exists:
		return fmt.Errorf("there is no user %q", e.User)
	case e.Action == SetPassword:
		f.Users[e.User] = User{Role: user.Role, Hash: e.Hash}
	case e.Action == RemoveUser && len(f.Users) == 1:
		return errors.New("there must be at least one user; " +
			"a node that needs none of its own takes a file of `format = 1` alone")
	case e.Action == RemoveUser:
		delete(f.Users, e.User)
	default:
		return fmt.Errorf("%q is not an action on a users file", e.Action)
	}
	return nil
}

func (f File) check() error {
	if len(f.Users) == 0 && f.Format == 0 { // more likely cut short than meant
		return errors.New("there must be at least one user, or else the line `format = 1`")
	}
	for name, user := range f.Users {
		if user.Role < Monitor || user.Role > Admin {
			return fmt.Errorf("user %q: set role to monitor, read-only, read-write or admin", name)
		}
		if err := checkAccount(name, cmp.Or(user.Hash, decoy)); err != nil {
			return err
		}
	}
	return f.Format.Check()
}

func checkAccount(name, hash string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf("user %q: a name is 1 to 32 letters, digits and _ . @ -", name)
	}
	if _, err := bcrypt.Cost([]byte(hash)); err != nil {
		return fmt.Errorf("user %q: hash is not a bcrypt hash; set the password with `relaychain user passwd`", name)
	}
	return nil
}
