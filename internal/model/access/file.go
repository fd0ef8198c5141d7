package access

import (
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

// Update changes the users file at path. Concurrent updates take turns.
func Update(path string, change func(*File) error) error {
	lock, err := lockFile(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	f, err := ReadFile(path)
	if err != nil {
		return err
	}
	if err := change(&f); err != nil {
		return err
	}
	return f.Write(path)
}

// lockFile locks the file itself, since a lock file would belong to whoever came first. The last holder may have
// replaced it, and then the new one is locked.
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

// Add adds a user whose name is not taken.
func (f *File) Add(name string, role Role, password string) (err error) {
	if _, taken := f.Users[name]; taken {
		return fmt.Errorf("user %q exists already", name)
	}
	f.Users[name], err = NewUser(role, password)
	return err
}

// SetPassword changes the password of a user who exists.
func (f *File) SetPassword(name, password string) error {
	role := f.Users[name].Role
	if err := f.Remove(name); err != nil {
		return err
	}
	return f.Add(name, role, password)
}

// Remove removes a user who exists.
func (f *File) Remove(name string) error {
	if _, found := f.Users[name]; !found {
		return fmt.Errorf("there is no user %q", name)
	}
	delete(f.Users, name)
	return nil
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
