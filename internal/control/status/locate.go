package status

import (
	"slices"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
)

// ParseLookup returns the arguments of LocateAccount for ACCOUNT[/BUCKET[/KEY]]. It refuses a
// name that no bucket can have, which would nevertheless hash to some cell.
func ParseLookup(lookup string) (account, bucket string, _ error) {
	account, path, _ := strings.Cut(lookup, "/")
	if account != "" && path == "" {
		return account, "", nil
	}
	bucket, _, _ = strings.Cut(path, "/")
	return account, bucket, index.ValidateBucketName(account, bucket)
}

// LocateAccount returns the part of region that concerns an account or, unless it is empty, one bucket of it.
func LocateAccount(
	routingMap *routing.Map, region *cellindexv1.RegionStatus, account, bucket string,
) *cellindexv1.AccountLocation {
	spans := routingMap.Hasher().AccountSpans(account)
	if bucket != "" {
		spans = []routing.Span{routing.SingleKeySpan(routingMap.Hasher().Key(account, bucket))}
	}
	// subjects holds the account's cells, their nodes, and the racks and zones of those.
	subjects := map[string]bool{}
	for _, span := range spans {
		for route := range routingMap.RoutesIn(span) {
			subjects[route.Cell.String()] = true
		}
	}
	location := &cellindexv1.AccountLocation{}
	for _, cell := range region.Cells {
		if subjects[cell.Id] {
			location.Cells = append(location.Cells, cell)
			for _, replica := range cell.Replicas {
				node, _ := routingMap.Node(replica.Node)
				subjects[node.Name], subjects[node.Rack], subjects[node.Zone] = true, true, true
			}
		}
	}
	for _, problem := range region.Problems {
		isRelevant := subjects[problem.Subject]
		if problem.Code == CodeAccountOverloading {
			isRelevant = slices.ContainsFunc(location.Cells, func(cell *cellindexv1.CellStatus) bool {
				return cell.OverloadingAccount == problem.Subject
			})
		}
		name, isOwnBucket := strings.CutPrefix(problem.Subject, account+"/")
		if isRelevant || (isOwnBucket && (bucket == "" || bucket == name)) {
			location.Problems = append(location.Problems, problem)
		}
	}
	for _, limit := range region.RateLimits {
		if limit.Account == account && (bucket == "" || limit.Bucket == "" || limit.Bucket == bucket) {
			location.RateLimits = append(location.RateLimits, limit)
		}
	}
	// The default sorts first.
	isOfAccount := func(limit *cellindexv1.RateLimit) bool { return limit.Bucket == "" }
	if limits := region.RateLimits; len(limits) > 0 && limits[0].Account == "" &&
		!slices.ContainsFunc(location.RateLimits, isOfAccount) {
		location.RateLimits = slices.Insert(location.RateLimits, 0, limits[0])
	}
	return location
}
