package blob

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// credentialSource reads the environment, and then the AWS profile. Neither asks an instance metadata service.
// Unlike the library's chain, it keeps the reason why it has found no credentials.
type credentialSource struct {
	environment credentials.EnvAWS
	profile     credentials.FileAWSCredentials
	// isFromProfile is guarded by the mutex of credentials.Credentials, which calls the provider's methods.
	isFromProfile bool
	// absenceCause is set while requests are unsigned.
	absenceCause atomic.Pointer[error]
}

func (s *credentialSource) RetrieveWithCredContext(context *credentials.CredContext) (credentials.Value, error) {
	value, err := s.findCredentials(context)
	if err != nil {
		s.absenceCause.Store(&err)
		return credentials.Value{SignerType: credentials.SignatureAnonymous}, nil
	}
	s.absenceCause.Store(nil)
	return value, nil
}

func (s *credentialSource) Retrieve() (credentials.Value, error) {
	return s.RetrieveWithCredContext(nil)
}

// IsExpired is true without credentials, so a repaired file needs no restart.
func (s *credentialSource) IsExpired() bool {
	return s.absenceCause.Load() != nil || (s.isFromProfile && s.profile.IsExpired())
}

func (s *credentialSource) findCredentials(context *credentials.CredContext) (credentials.Value, error) {
	value, err := s.environment.RetrieveWithCredContext(context)
	if s.isFromProfile = value.AccessKeyID == "" && value.SecretAccessKey == ""; !s.isFromProfile {
		if value.SignerType.IsAnonymous() {
			err = errors.New("only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set, expected both")
		}
		return value, err
	}
	value, err = s.profile.RetrieveWithCredContext(context)
	switch {
	case ini.IsErrDelimiterNotFound(err) || ini.IsErrEmptyKeyName(err):
		// The parser's error repeats the line, which can be a secret.
		err = errors.New("a line of the credentials or config file is not NAME = VALUE")
	case err == nil && (value.AccessKeyID == "" || value.SecretAccessKey == ""):
		err = errors.New("it lacks aws_access_key_id or aws_secret_access_key")
	case err == nil:
		return value, nil
	}
	// The cause is not wrapped, because fs.ErrNotExist would pass for an absent blob.
	return value, fmt.Errorf("AWS_ACCESS_KEY_ID is not set, and the AWS profile is unusable: %s", err.Error())
}

// explainRefusal adds to the store's refusal why the request was unsigned, if it was.
func (s *credentialSource) explainRefusal(refusal error) error {
	if cause := s.absenceCause.Load(); cause != nil {
		return fmt.Errorf("%w (the request was unsigned: %w)", refusal, *cause)
	}
	return refusal
}
