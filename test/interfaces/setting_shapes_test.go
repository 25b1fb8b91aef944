package interfaces

import (
	"crypto/rand"
	"fmt"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// listSettingShapes has the methods that change a version in place, or that concern a bucket's settings.
func (r *region) listSettingShapes() []callScenario {
	const configurationSize, attributeSize = 64 << 10, 1 << 10
	plain := r.declareBucket("settings", 0, nil)
	enableLock := func(bucket string) request {
		return &cellindexv1.PutObjectLockConfigurationRequest{Account: account, Bucket: bucket, Enabled: true}
	}
	locked := sync.OnceValue(func() string {
		bucket := r.declareVersionedBucket("locked")()
		r.executeRequest(enableLock(bucket))
		return bucket
	})
	newConfiguration := func(size int) request {
		return &cellindexv1.PutBucketConfigurationRequest{
			Account: account, Bucket: plain(), Name: fmt.Sprint("policy-", size), Value: make([]byte, size),
		}
	}
	newConfigurationRead := func(name string, size int) callScenario {
		store := sync.OnceFunc(func() { r.executeRequest(newConfiguration(size)) })
		return callScenario{name, func(int) request {
			store()
			return &cellindexv1.GetBucketConfigurationRequest{
				Account: account, Bucket: plain(), Name: fmt.Sprint("policy-", size),
			}
		}, func(actual response, _ error) bool { return len(actual.GetGetBucketConfiguration().GetValue()) == size }}
	}
	putNewKey := func(bucket string, i int) *cellindexv1.PutObjectRequest {
		put := newPut(bucket, formatKey(i))
		r.executeRequest(put)
		return put
	}
	return []callScenario{
		{"PutBucketConfiguration/small", func(int) request { return newConfiguration(100) }, nil},
		{"PutBucketConfiguration/large", func(int) request { return newConfiguration(configurationSize) }, nil},
		newConfigurationRead("GetBucketConfiguration/small", 100),
		newConfigurationRead("GetBucketConfiguration/large", configurationSize),
		{"PutObjectLockConfiguration/small", func(int) request { return enableLock(locked()) }, nil},
		{"GetObjectLockConfiguration/small", func(int) request {
			return &cellindexv1.GetObjectLockConfigurationRequest{Account: account, Bucket: locked()}
		}, nil},
		{"PutObjectRetention/small", func(i int) request {
			return &cellindexv1.PutObjectRetentionRequest{
				Account: account, Bucket: locked(), Key: putNewKey(locked(), i).Key,
				Mode: cellindexv1.ObjectRetention_GOVERNANCE, RetainUntilMs: time.Now().Add(time.Hour).UnixMilli(),
			}
		}, nil},
		{"PutObjectLegalHold/small", func(i int) request {
			return &cellindexv1.PutObjectLegalHoldRequest{
				Account: account, Bucket: locked(), Key: putNewKey(locked(), i).Key, Enabled: true,
			}
		}, nil},
		{"PutFrontEndAttributes/large", func(i int) request {
			return &cellindexv1.PutFrontEndAttributesRequest{
				Account: account, Bucket: plain(), Key: putNewKey(plain(), i).Key,
				FrontEndAttributes: make([]byte, attributeSize),
			}
		}, nil},
		{"UpdateObjectLocation/small", func(i int) request {
			put := putNewKey(plain(), i)
			return &cellindexv1.UpdateObjectLocationRequest{
				Account: account, Bucket: put.Bucket, Key: put.Key,
				ExpectedLocation: put.Location, Location: []byte(rand.Text()),
			}
		}, nil},
		{"ScanBuckets/100", func(int) request {
			plain()
			return &cellindexv1.ScanBucketsRequest{MaxBuckets: 100}
		}, nil},
	}
}
