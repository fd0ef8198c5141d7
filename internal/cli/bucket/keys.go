package bucket

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// findKeys takes only keys that the operator has given. It never asks a cloud's metadata service for the machine's.
func findKeys(l *link) (*credentials.Credentials, error) {
	given := &credentials.Chain{Providers: []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}}
	keys := credentials.New(timelyKeys{given, l})
	found, err := keys.GetWithContext(nil)
	if err == nil && (found.AccessKeyID == "" || found.SecretAccessKey == "") {
		err = errors.New("there are no keys for the bucket: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, " +
			"or write them in ~/.aws/credentials")
	}
	return keys, err
}

// timelyKeys bounds the wait for keys. A profile may name a program for them, which the library runs without a deadline
// whenever they have expired. Such a call cannot be stopped, so source is never used again once the command has ended.
type timelyKeys struct {
	source credentials.Provider
	link   *link
}

func (k timelyKeys) IsExpired() bool { return k.link.command.Err() != nil || k.source.IsExpired() }

func (k timelyKeys) Retrieve() (credentials.Value, error) { return k.RetrieveWithCredContext(nil) }

func (k timelyKeys) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	if err := context.Cause(k.link.command); err != nil {
		return credentials.Value{}, err
	}
	patience := k.link.patience.Longest
	defer time.AfterFunc(patience, func() {
		k.link.giveUp(gaveUpError{fmt.Errorf("the search for the bucket's keys stalled: the profile's file, "+
			"credential_process or single sign-on gave none for %v", patience)})
	}).Stop()
	var keys credentials.Value
	done := make(chan error, 1)
	go func() {
		var err error
		keys, err = k.source.RetrieveWithCredContext(cc)
		done <- err
	}()
	select {
	case err := <-done:
		return keys, err
	case <-k.link.command.Done():
		return credentials.Value{}, context.Cause(k.link.command)
	}
}
