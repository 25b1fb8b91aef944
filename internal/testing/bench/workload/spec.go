// Package workload generates the requests of a benchmark and checks their
// answers. It performs no I/O other than reading a workload file.
//
// A data set is a pure function of its Spec and object count, and every record
// identifies its key and writer. Generators on different machines therefore
// check each other's writes without sharing state.
package workload

import (
	_ "embed"
	"errors"
	"fmt"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/vokara/cellindex/internal/base/textfile"
)

//go:embed standard.yaml
var standardYAML []byte

// StandardName selects the built-in workload in LoadSpec.
const StandardName = "standard"

// Spec is the shape of a workload. standard.yaml documents its fields.
type Spec struct {
	Name                    string  `yaml:"name"`
	Mix                     Mix     `yaml:"mix"`
	AbsentGetFraction       float64 `yaml:"absent_get_fraction"`
	NewKeyPutFraction       float64 `yaml:"new_key_put_fraction"`
	DelimiterListFraction   float64 `yaml:"delimiter_list_fraction"`
	ListMaxKeys             int     `yaml:"list_max_keys"`
	ObjectsPerBucket        float64 `yaml:"objects_per_bucket"`
	BucketsPerAccount       int     `yaml:"buckets_per_account"`
	VersionedBucketFraction float64 `yaml:"versioned_bucket_fraction"`
	PartitionCount          int     `yaml:"partition_count"`
	BucketSizeSkew          float64 `yaml:"bucket_size_skew"`
	BucketPopularitySkew    float64 `yaml:"bucket_popularity_skew"`
	KeyPopularitySkew       float64 `yaml:"key_popularity_skew"`
	KeyTemplate             string  `yaml:"key_template"`
	ObjectsPerDirectory     int     `yaml:"objects_per_directory"`
	DirectoriesPerGroup     int     `yaml:"directories_per_group"`
	ContentType             string  `yaml:"content_type"`
	LocationBytes           int     `yaml:"location_bytes"`
	UserMetadataBytes       int     `yaml:"user_metadata_bytes"`
	Burst                   Burst   `yaml:"burst"`

	HotBucketFraction    float64       `yaml:"hot_bucket_fraction"`
	HotBucketPeriod      time.Duration `yaml:"hot_bucket_period"`
	AscendingPutFraction float64       `yaml:"ascending_put_fraction"`
	HotKeyFraction       float64       `yaml:"hot_key_fraction"`
}

// Mix holds the relative weight of each operation.
type Mix struct {
	Get, Put, Delete, List float64
}

func (m Mix) sumWeights() float64 { return m.Get + m.Put + m.Delete + m.List }

// Burst multiplies the rate during the first Duration of each Period.
type Burst struct {
	Period, Duration time.Duration
	Multiplier       float64
}

// LoadSpec returns the standard workload, or the workload file at nameOrPath
// with the standard values for the keys that it omits.
func LoadSpec(nameOrPath string) (Spec, error) {
	var spec Spec
	if err := yaml.Unmarshal(standardYAML, &spec); err != nil || nameOrPath == StandardName {
		return spec, err
	}
	// A file's mix replaces the standard one as a whole: {get: 1} means GET alone.
	standardMix := spec.Mix
	spec.Mix = Mix{}
	if err := textfile.DecodeYAML(nameOrPath, &spec); err != nil {
		return Spec{}, err
	}
	if spec.Mix == (Mix{}) {
		spec.Mix = standardMix
	}
	return spec, nil
}

func (s Spec) validate() error {
	const maxCount, maxSkew = 1e12, 4
	return errors.Join(
		checkRange("length of name", len(s.Name), 1, 32),
		checkRange("lowest weight of mix", min(s.Mix.Get, s.Mix.Put, s.Mix.Delete, s.Mix.List), 0, maxCount),
		checkRange("total weight of mix", s.Mix.sumWeights(), 1e-9, maxCount),
		checkRange("absent_get_fraction", s.AbsentGetFraction, 0, 1),
		checkRange("new_key_put_fraction", s.NewKeyPutFraction, 0, 1),
		checkRange("delimiter_list_fraction", s.DelimiterListFraction, 0, 1),
		checkRange("list_max_keys", s.ListMaxKeys, 1, 1000),
		checkRange("objects_per_bucket", s.ObjectsPerBucket, 1, maxCount),
		checkRange("buckets_per_account", s.BucketsPerAccount, 1, maxCount),
		checkRange("versioned_bucket_fraction", s.VersionedBucketFraction, 0, 1),
		checkRange("partition_count", s.PartitionCount, 1, 10_000),
		checkRange("bucket_size_skew", s.BucketSizeSkew, 0, maxSkew),
		checkRange("bucket_popularity_skew", s.BucketPopularitySkew, 0, maxSkew),
		checkRange("key_popularity_skew", s.KeyPopularitySkew, 0, maxSkew),
		checkRange("hot_bucket_fraction", s.HotBucketFraction, 0, 1),
		s.validateHotBucket(),
		checkRange("objects_per_directory", s.ObjectsPerDirectory, 1, 10_000),
		checkRange("directories_per_group", s.DirectoriesPerGroup, 1, 10_000),
		checkRange("location_bytes", s.LocationBytes, 8, 1024),
		checkRange("user_metadata_bytes", s.UserMetadataBytes, 0, 2048),
		checkRange("burst.period", s.Burst.Period, time.Millisecond, time.Hour),
		checkRange("burst.duration", s.Burst.Duration, 0, s.Burst.Period),
		checkRange("burst.multiplier", s.Burst.Multiplier, 1, 1000),
	)
}

func checkRange[T int | float64 | time.Duration](name string, actual, lowest, highest T) error {
	if actual >= lowest && actual <= highest {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, actual, lowest, highest)
}
