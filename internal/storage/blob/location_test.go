package blob_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vokara/cellindex/internal/storage/blob"
)

func TestURLWithCredentialsIsRejectedWithoutRepeatingThem(t *testing.T) {
	for _, location := range []string{
		"s3://key:hunter2@backups/index",
		"s3://hunter2@backups/index",
		"s3://key:hunter2/a+b@backups/index",
		"s3://key:a@hunter2#?@backups/index",
		"key:hunter2@backups/index",
		"sftp://user:hunter2@host/index",
		"file://user:hunter2@host/index",
		"s3://backups?endpoint=https://user:hunter2@s3.example.com",
		"s3://backups?endpoint=https%3A%2F%2Fuser%3Ahunter2%40s3.example.com",
		"s3://backups?endpoint=https://s3.example.com?token=hunter2",
		"s3://backups?region=east&secret_key=hunter2",
		"file:///mnt/backup?password=hunter2",
	} {
		err := blob.ValidateURL(location)
		require.ErrorContains(t, err, "AWS_SECRET_ACCESS_KEY", location)
		require.NotContains(t, err.Error(), "hunter2")
	}
	for _, location := range []string{
		"file:///mnt/user@host:backup",
		"s3://backups/team@example?endpoint=https%3A%2F%2Fs3.example.com:9000&region=east",
	} {
		require.NoError(t, blob.ValidateURL(location))
	}
}

func TestSpellingsOfOneURLAreTheSame(t *testing.T) {
	groups := [][]string{
		{""},
		{"file:///mnt/backup", "file:///mnt/backup/", "file:///mnt//./backup", "file:/mnt/b%61ckup"},
		{"file:///mnt/backup2"},
		{"s3://backups", "s3://backups/"},
		{"s3://backups/a?endpoint=http://host&region=east", "s3://backups/a/?region=east&endpoint=http://HOST/"},
		{"s3://backups/a?endpoint=http://other&region=east"},
	}
	for i, group := range groups {
		for k, others := range groups {
			for _, other := range others {
				require.Equal(t, i == k, blob.IsSameURL(group[0], other), "%q and %q", group[0], other)
			}
		}
	}
}
