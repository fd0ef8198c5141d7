package access

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/bcrypt"

	"github.com/relaychain/relaychain/internal/base/tomlfile"
)

const (
	// Guessing takes at most maxHashing cores. Logins with a password that was seen to be right do not queue behind it.
	maxHashing  = 2
	hashingWait = 5 * time.Second
	// maxPassword is where bcrypt stops reading.
	maxPassword = 72
	// decoy is checked for unknown names, so that they take as long to refuse as wrong passwords.
	decoy = "$2a$10$AAAAAAAAAAAAAAAAAAAAAOAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
)

// Users checks logins against a users file. It is safe for concurrent use.
type Users struct {
	path     string
	exposed  bool
	accounts atomic.Pointer[map[string]*account]
	hashing  chan struct{}
}

type account struct {
	User
	// known is the digest of the password, once a login has shown it.
	known atomic.Pointer[[sha256.Size]byte]
}

// Open reads the users file at path. With an empty path the one user is Root, without a password.
// exposed says that the node listens beyond loopback, where every user must have a password.
func Open(path string, exposed bool) (*Users, error) {
	u := &Users{path: path, exposed: exposed, hashing: make(chan struct{}, maxHashing)}
	u.accounts.Store(&map[string]*account{})
	return u, u.takeUp()
}

// Reload reads the file again. A file that cannot be read may no longer have any of the users, so nobody gets in until
// it can. One with a mistake in it adds and changes nobody, but those whom it plainly leaves out are removed.
func (u *Users) Reload() error {
	err := u.takeUp()
	if _, unreadable := errors.AsType[*fs.PathError](err); unreadable {
		u.accounts.Store(&map[string]*account{})
		return fmt.Errorf("nobody can log in until the users file can be read: %w", err)
	}
	if err != nil {
		u.dropUnlisted()
	}
	return err
}

// ShutOut reports whether the file has left nobody who can log in.
func (u *Users) ShutOut() bool { return len(*u.accounts.Load()) == 0 }

// dropUnlisted goes by the file's names if its syntax is right, and otherwise by its hashes.
func (u *Users) dropUnlisted() {
	var document map[string]any
	syntaxErr := tomlfile.Read(u.path, &document)
	listed, _ := document["users"].(map[string]any)
	accounts := maps.Clone(*u.accounts.Load())
	if len(listed) > 0 {
		maps.DeleteFunc(accounts, func(name string, _ *account) bool { return listed[name] == nil })
	} else if syntaxErr != nil {
		text, _ := os.ReadFile(u.path) // if it cannot be read either, nobody stays
		text = tomlComment.ReplaceAll(text, nil)
		maps.DeleteFunc(accounts, func(name string, a *account) bool {
			return !bytes.Contains(text, []byte(name)) || !bytes.Contains(text, []byte(a.Hash))
		})
	}
	u.accounts.Store(&accounts)
}

var tomlComment = regexp.MustCompile(`(?m)^\s*#.*$`)

func (u *Users) takeUp() error {
	file, err := RootOnly("")
	if u.path != "" {
		file, err = ReadFile(u.path)
	}
	if err != nil {
		return err
	}
	old, accounts := *u.accounts.Load(), map[string]*account{}
	for name, user := range file.Users {
		if u.exposed && user.Hash == "" {
			return fmt.Errorf("%s: user %q has no password, and this node listens beyond loopback; set one with `relaychain user passwd`", u.path, name)
		}
		accounts[name] = &account{User: user}
		if same := old[name]; same != nil && same.User == user {
			accounts[name] = same
		}
	}
	u.accounts.Store(&accounts)
	return nil
}

// Login checks a password. rights gives the user's role at each later moment, and is cheap enough for every statement.
func (u *Users) Login(name, password string) (rights func() Role, ok bool) {
	found := (*u.accounts.Load())[name]
	if found == nil {
		u.accepts(&account{User: User{Hash: decoy}}, password)
		return nil, false
	}
	if !u.accepts(found, password) {
		return nil, false
	}
	return func() Role {
		if now := (*u.accounts.Load())[name]; now != nil && now.Hash == found.Hash {
			return now.Role
		}
		return None
	}, true
}

func (u *Users) accepts(a *account, password string) bool {
	if a.Hash == "" {
		return password == ""
	}
	if password == "" || len(password) > maxPassword {
		return false
	}
	digest := sha256.Sum256([]byte(a.Hash + password))
	if a.knows(digest) {
		return true
	}
	select {
	case u.hashing <- struct{}{}:
		defer func() { <-u.hashing }()
	case <-time.After(hashingWait):
		return a.knows(digest)
	}
	// Of a crowd that logs in at once, only the first pays for a hash.
	if !a.knows(digest) && bcrypt.CompareHashAndPassword([]byte(a.Hash), []byte(password)) == nil {
		a.known.Store(&digest)
	}
	return a.knows(digest)
}

func (a *account) knows(digest [sha256.Size]byte) bool {
	known := a.known.Load()
	return known != nil && subtle.ConstantTimeCompare(known[:], digest[:]) == 1
}
