package main

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

// maxCachedBucketCount bounds the memory of a ruleCache, each of whose documents can have 256 KiB.
const maxCachedBucketCount = 1024

func (g *gateway) putLifecycle(ctx context.Context, bucket, _ string) error {
	parsed, err := parseLifecycle(getExchange(ctx).Request.Body())
	if err != nil {
		return err
	}
	for _, rule := range parsed.Rules {
		if err := rule.Filter.checkSchema(1); err != nil {
			return err
		}
	}
	encoded, err := xml.Marshal(parsed)
	if err != nil {
		return err
	}
	return g.putDocument(ctx, bucket, lifecycleDocument, encoded)
}

func (g *gateway) getLifecycle(ctx context.Context, bucket, _ string) error {
	return g.serveDocument(ctx, bucket, lifecycleDocument, "NoSuchLifecycleConfiguration")
}

func (g *gateway) deleteLifecycle(ctx context.Context, bucket, _ string) error {
	getExchange(ctx).SetStatusCode(http.StatusNoContent)
	return g.putDocument(ctx, bucket, lifecycleDocument, nil)
}

// configurationID names one state of a bucket's documents.
type configurationID struct {
	account, bucket string
	revision        uint64
}

// ruleCache needs no invalidation, because a revision never repeats.
type ruleCache struct {
	mutex sync.Mutex
	rules map[configurationID][]lifecycleRule
}

func (c *ruleCache) findRules(id configurationID) (rules []lifecycleRule, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	rules, found = c.rules[id]
	return rules, found
}

func (c *ruleCache) addRules(id configurationID, rules []lifecycleRule) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.rules == nil || len(c.rules) == maxCachedBucketCount {
		c.rules = map[configurationID][]lifecycleRule{}
	}
	c.rules[id] = rules
}

// loadRules returns the lifecycle rules of id, or those of a later revision together with it.
// With a key, it needs only the partition of that key.
func (g *gateway) loadRules(
	ctx context.Context, id configurationID, key string,
) (_ []lifecycleRule, revision uint64, _ error) {
	if rules, found := g.rules.findRules(id); found || id.revision == 0 {
		return rules, id.revision, nil
	}
	response, err := callIndex(ctx, g.index.GetBucketConfiguration, &cellindexv1.GetBucketConfigurationRequest{
		Account: id.account, Bucket: id.bucket, Name: lifecycleDocument, Key: key,
	})
	var stored lifecycleConfiguration
	if len(response.GetValue()) > 0 {
		stored, err = parseLifecycle(response.Value) // An import can have written any document.
	}
	if err != nil {
		return nil, 0, err
	}
	id.revision = response.Revision
	g.rules.addRules(id, stored.Rules)
	return stored.Rules, id.revision, nil
}

// expirationHeaderTimeout bounds the delay of a call whose cell has failed since its answer.
const expirationHeaderTimeout = 2 * time.Second

// setExpirationHeader describes the expiry of a current version. It omits the header if the rules are unavailable.
func (g *gateway) setExpirationHeader(
	ctx context.Context, bucket string, revision uint64, subject ruleSubject, lastModifiedMs int64,
) {
	loadContext, cancel := context.WithTimeout(ctx, expirationHeaderTimeout)
	defer cancel()
	rules, _, _ := g.loadRules(loadContext, configurationID{g.getAccount(ctx), bucket, revision}, subject.key)
	if found := (lifecycleSchedule{rules, fullDay}).findCurrentExpiry(subject, lastModifiedMs); found.rule != nil {
		getExchange(ctx).Response.Header.Set("x-amz-expiration", fmt.Sprintf(`expiry-date="%s", rule-id="%s"`,
			found.time.UTC().Format(http.TimeFormat), url.PathEscape(found.rule.ID)))
	}
}
