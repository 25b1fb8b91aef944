package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
)

const emptyETag = "d41d8cd98f00b204e9800998ecf8427e"

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// connectAndCreateBucket returns a client of the region at CELLINDEX_ENDPOINTS.
func connectAndCreateBucket(ctx context.Context, bucket string) *client.Client {
	index, err := client.New(ctx, client.Config{Endpoints: strings.Split(os.Getenv("CELLINDEX_ENDPOINTS"), ",")})
	exitOnError(err)
	_, err = index.CreateBucket(ctx, &cellindexv1.CreateBucketRequest{Account: "acme", Bucket: bucket})
	exitOnError(err)
	return index
}

func Example() {
	ctx := context.Background()
	index := connectAndCreateBucket(ctx, "photos")
	defer index.Close()

	for _, key := range []string{"2026/a.jpg", "2026/b.jpg", "cover.jpg"} {
		_, err := index.PutObject(ctx, &cellindexv1.PutObjectRequest{
			Account: "acme", Bucket: "photos", Key: key, Etag: emptyETag, Location: []byte("volume-7/" + key),
		})
		exitOnError(err)
	}

	page, err := index.ListObjects(ctx, &cellindexv1.ListObjectsRequest{
		Account:   "acme",
		Bucket:    "photos",
		Delimiter: "/",
	})
	exitOnError(err)
	fmt.Println(page.CommonPrefixes, page.Objects[0].Key)

	lookup := &cellindexv1.GetObjectRequest{Account: "acme", Bucket: "photos", Key: "cover.jpg"}
	found, err := index.GetObject(ctx, lookup)
	exitOnError(err)
	fmt.Println(string(found.Object.Location))

	_, err = index.DeleteObject(ctx, &cellindexv1.DeleteObjectRequest{
		Account: "acme",
		Bucket:  "photos",
		Key:     "cover.jpg",
	})
	exitOnError(err)
	_, err = index.GetObject(ctx, lookup)
	fmt.Println("deleted:", errors.Is(err, cellindexv1.Error_NO_SUCH_KEY))
	// Output:
	// [2026/] cover.jpg
	// volume-7/cover.jpg
	// deleted: true
}

// Start keeps many calls in flight from one goroutine.
func ExampleClient_Start() {
	ctx := context.Background()
	index := connectAndCreateBucket(ctx, "logs")
	defer index.Close()

	var calls sync.WaitGroup
	for i := range 100 {
		key := fmt.Sprintf("segment-%03d", i)
		request := &cellindexv1.PutObjectRequest{
			Account:  "acme",
			Bucket:   "logs",
			Key:      key,
			Etag:     emptyETag,
			Location: []byte(key),
		}
		calls.Add(1)
		index.Start(request.Envelope(), 30*time.Second, func(_ *cellindexv1.Response, err error) {
			exitOnError(err)
			calls.Done()
		})
	}
	calls.Wait()

	page, err := index.ListObjects(ctx, &cellindexv1.ListObjectsRequest{Account: "acme", Bucket: "logs"})
	exitOnError(err)
	fmt.Println(len(page.Objects), "objects")
	// Output: 100 objects
}

// A call with the same request ID and commit deadline returns the first result,
// so it is safe to repeat a conditional write whose outcome is unknown.
func ExampleClient_NewKeyDeadline() {
	ctx := context.Background()
	index := connectAndCreateBucket(ctx, "locks")
	defer index.Close()

	deadline, err := index.NewKeyDeadline(ctx, "acme", "locks", "owner", 30*time.Second)
	exitOnError(err)
	request := &cellindexv1.PutObjectRequest{
		Account: "acme", Bucket: "locks", Key: "owner", Etag: emptyETag, Location: []byte("first"), IfNoneMatch: "*",
		RequestId: client.NewRequestID(), CommitDeadline: deadline.Time, HistoryId: deadline.HistoryID,
	}
	for range 2 {
		_, err = index.PutObject(ctx, request)
		fmt.Println(err)
	}

	request.RequestId, request.Location = client.NewRequestID(), []byte("second")
	_, err = index.PutObject(ctx, request)
	fmt.Println(cellindexv1.AsError(err).Reason)
	// Output:
	// <nil>
	// <nil>
	// PRECONDITION_FAILED
}
