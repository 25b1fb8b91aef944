package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/versity/versitygw/auth"
)

// accessKeys is a read-only auth.IAMService.
type accessKeys struct {
	auth.IAMServiceSingle
	byID     map[string]accessKey
	accounts map[string]bool
}

type accessKey struct {
	secret, account string
}

const byteOrderMark = "\ufeff"

func loadAccessKeys(path string) (accessKeys, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return accessKeys{}, err
	}
	keys := accessKeys{byID: map[string]accessKey{}, accounts: map[string]bool{}}
	for i, line := range strings.Split(strings.TrimPrefix(string(content), byteOrderMark), "\n") {
		fields := strings.Fields(line)
		switch {
		case len(fields) == 0 || strings.HasPrefix(fields[0], "#"):
		case len(fields) != 3:
			return accessKeys{}, fmt.Errorf(
				"%s:%d has %d fields, expected ACCESS_KEY SECRET_KEY ACCOUNT",
				path,
				i+1,
				len(fields),
			)
		case keys.byID[fields[0]] != accessKey{}:
			return accessKeys{}, fmt.Errorf("%s:%d repeats access key %q", path, i+1, fields[0])
		default:
			keys.byID[fields[0]] = accessKey{secret: fields[1], account: fields[2]}
			keys.accounts[fields[2]] = true
		}
	}
	return keys, nil
}

// GetUserAccount grants full access, which getAccount confines to the key's account.
func (k accessKeys) GetUserAccount(id string) (auth.Account, error) {
	key, found := k.byID[id]
	if !found {
		return auth.Account{}, auth.ErrNoSuchUser
	}
	return auth.Account{Access: id, Secret: key.secret, Role: auth.RoleAdmin}, nil
}
