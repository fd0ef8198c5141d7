package mirror

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"net/url"
)

// The record of ownership ends up in the store's files, which seeds and backups share with nodes that must not know a
// source's password. So the password is encrypted, under a secret that only primaries have, outside their data
// directories.

var (
	errNoSecret = errors.New(
		"this primary cannot keep a source's password: its key file lacks the group " +
			"secret that `relaychain init` writes")
	errUndecryptable = errors.New("this primary cannot read the source's password: " +
		"run `relaychain mirror --follow` again")
)

func derive(secret []byte, purpose string) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// changePassword leaves a source without a password as it is.
func (s Source) changePassword(secret []byte, change func(cipher.AEAD, string) (string, error)) (Source, error) {
	password, has := s.url.User.Password()
	if !has {
		return s, nil
	}
	if len(secret) == 0 {
		return s, errNoSecret
	}
	block, err := aes.NewCipher(derive(secret, "key"))
	if err != nil {
		return s, err
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		return s, err
	}
	password, err = change(aead, password)
	s.url.User = url.UserPassword(s.url.User.Username(), password)
	return s, err
}

// parseEncrypted gives the same result on every primary, since records of ownership are compared as text.
func parseEncrypted(text string, secret []byte) (Source, error) {
	source, err := ParseSource(text)
	if err != nil {
		return source, err
	}
	return source.changePassword(secret, func(aead cipher.AEAD, password string) (string, error) {
		nonce := derive(secret, "nonce "+password)[:aead.NonceSize():aead.NonceSize()]
		return base64.RawURLEncoding.EncodeToString(aead.Seal(nonce, nonce, []byte(password), nil)), nil
	})
}

func (s Source) decrypted(secret []byte) (Source, error) {
	return s.changePassword(secret, func(aead cipher.AEAD, text string) (string, error) {
		encrypted, err := base64.RawURLEncoding.DecodeString(text)
		if err != nil || len(encrypted) < aead.NonceSize() {
			return "", errUndecryptable
		}
		password, err := aead.Open(nil, encrypted[:aead.NonceSize()], encrypted[aead.NonceSize():], nil)
		if err != nil {
			return "", errUndecryptable
		}
		return string(password), nil
	})
}
