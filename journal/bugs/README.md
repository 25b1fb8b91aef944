# Bugs

Each entry records one bug. Its cases are the names under which testers reported it, or its number, such as J1, in the
list of the bugs that were known at 2a452cb. The [design journal](../README.md) has the design decisions.

| Entry | Subject |
|---|---|
| [aborted-recovery-needs-a-flag](aborted-recovery-needs-a-flag.md) | After an aborted recovery, its repetition asked for `--accept-unverified-locations` |
| [absent-log-marks](absent-log-marks.md) | A replica without a log mark was trusted |
| [activation-skip-too-short](activation-skip-too-short.md) | The skip of span time at an activation was one second short |
| [adapted-reproductions](adapted-reproductions.md) | Reproductions that a refusal or a wait leaves without a verdict, and their tests |
| [adopted-role](adopted-role.md) | A recovered partition of a replicated bucket freed locations of the other region |
| [allocation-failure-closes-replicas](allocation-failure-closes-replicas.md) | A lack of memory closed intact replicas |
| [announced-move-epoch](announced-move-epoch.md) | A recovery underestimated the epoch of an announced move |
| [anonymous-release](anonymous-release.md) | `maintenance end` released another operator's reservation |
| [archive-blocked-by-failed-copy](archive-blocked-by-failed-copy.md) | A replica whose log directory was damaged could not be archived |
| [archive-partial-export](archive-partial-export.md) | `cell export-archive` exported the unfinished copy of a move |
| [audit-fills-disk](audit-fills-disk.md) | Refused calls filled the disk with audit records |
| [audit-log-on-full-disk](audit-log-on-full-disk.md) | Commands took effect without an audit record on a full disk |
| [audit-omits-request](audit-omits-request.md) | An unknown field hid a request from the audit log |
| [audit-omits-undecoded-call](audit-omits-undecoded-call.md) | A call that was refused before its decoding had no audit record |
| [authority-with-byte-order-mark](authority-with-byte-order-mark.md) | An appended authority was skipped silently |
| [backlog-fails-unlucky-clients](backlog-fails-unlucky-clients.md) | A short backlog fails the calls of a few clients |
| [backup-end-lacked-release](backup-end-lacked-release.md) | The record of a backup's end lacked the release |
| [backup-ends-within-restore](backup-ends-within-restore.md) | A backup that ends within a bucket restore |
| [backup-gap](backup-gap.md) | An outage of the store left a gap in the backup |
| [backup-problem-after-outage](backup-problem-after-outage.md) | A backup problem outlasted the outage of its store |
| [backup-replaced-in-partition](backup-replaced-in-partition.md) | A backup that the other side of a partition replaced was not retired |
| [backup-stalls-on-released-table](backup-stalls-on-released-table.md) | A backup that was enabled again stalled on a released table |
| [balancer-returns-to-hung-node](balancer-returns-to-hung-node.md) | The balancer returned leaders to a node that accepted no connection |
| [blob-repair-test-leader](blob-repair-test-leader.md) | A test of backup repairs assumed one leader |
| [blocked-leader-port](blocked-leader-port.md) | An open call stream delayed the transfer from a leader with a blocked port |
| [blocked-log-stops-node](blocked-log-stops-node.md) | A node waited for the reader of its log |
| [bucket-restore-no-fallback](bucket-restore-no-fallback.md) | A bucket restore did not avoid a damaged snapshot |
| [burst-moves-all-leaders](burst-moves-all-leaders.md) | One burst of reads moved the leaders of all cells among equal disks |
| [busy-client-slow-link](busy-client-slow-link.md) | A busy client never left a link without bandwidth |
| [cancel-import-listing](cancel-import-listing.md) | `ListBuckets` omitted a bucket after a canceled import |
| [canceled-cell-breaks-backup](canceled-cell-breaks-backup.md) | A canceled `cell add` failed every `backup verify` |
| [canceled-split-commits](canceled-split-commits.md) | A canceled split committed afterwards |
| [capacity-limits](capacity-limits.md) | Failures and delays that come from a lack of capacity |
| [cell-remove-blocked](cell-remove-blocked.md) | `cell remove` waited for a destination under maintenance |
| [cell-remove-drops-backup-tail](cell-remove-drops-backup-tail.md) | A removal deleted a log that the backup lacked |
| [cell-restore-provisional](cell-restore-provisional.md) | `cell restore` returned freed locations from a provisional backup |
| [cell-restore-rolled-back-store](cell-restore-rolled-back-store.md) | `cell restore` from a rolled-back store referenced freed locations |
| [certificate-parameter](certificate-parameter.md) | An unknown parameter of a certificate granted every account |
| [changes-without-a-map-quorum](changes-without-a-map-quorum.md) | Recoveries missed changes from the small side of a partition |
| [cli-metadata-quote](cli-metadata-quote.md) | `object put` dropped a final quotation mark |
| [client-long-round-trip](client-long-round-trip.md) | A client could not connect over a round trip of 2.2 s |
| [client-shares-span-clock](client-shares-span-clock.md) | A client used one clock for two spans |
| [clone-of-stopped-region](clone-of-stopped-region.md) | A clone of a stopped region made its original suspect |
| [closed-partition-needs-first-cell](closed-partition-needs-first-cell.md) | A closed partition needs the cell of the first |
| [cold-listing-starves](cold-listing-starves.md) | A listing of cold blocks waited behind new calls |
| [commands-report-false-success](commands-report-false-success.md) | The restart script and `cell-limits` exited 0 without an effect |
| [completion-checksum](completion-checksum.md) | The import refused an object with a completion's checksum |
| [concurrent-control-recover](concurrent-control-recover.md) | Two control cells got the same epoch |
| [concurrent-recoveries](concurrent-recoveries.md) | A restore discarded the result of a concurrent recovery |
| [congested-follower-election](congested-follower-election.md) | A follower's congested link caused an election |
| [connections-stop-all-cells](connections-stop-all-cells.md) | One process's idle connections stopped every cell |
| [control-leader-cold-start](control-leader-cold-start.md) | A control leader lost its leadership at a cold start |
| [control-on-data-nodes-restart](control-on-data-nodes-restart.md) | Two of six data nodes do not restart a cell |
| [control-recover-intact](control-recover-intact.md) | `control recover` replaced an intact control cell |
| [control-recovery-counted-a-learner](control-recovery-counted-a-learner.md) | A control recovery that counted a learner as a voter |
| [copied-files](copied-files.md) | A copy from the last second lost acknowledged writes |
| [corrupt-read-reported-as-loss](corrupt-read-reported-as-loss.md) | One corrupted download was reported as the loss of a cell |
| [corrupt-read-restores-older-map](corrupt-read-restores-older-map.md) | One corrupted download restored an earlier routing map |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes cost on the request path |
| [credentials-comment-is-key](credentials-comment-is-key.md) | A comment in the gateway's credentials file was a valid key |
| [damage-spreads-to-reads](damage-spreads-to-reads.md) | The damage of one file spread to concurrent downloads |
| [deadline-of-another-partition](deadline-of-another-partition.md) | The manual's deadline failed every write to a later partition |
| [default-retention-too-long](default-retention-too-long.md) | With one voter down, a fast clock lengthened a default retention |
| [delayed-leader-fails-calls](delayed-leader-fails-calls.md) | A round trip of 850 ms to the leader's node failed PUTs |
| [deleted-bucket-stays-unfinished](deleted-bucket-stays-unfinished.md) | A deleted bucket stayed in the report of unfinished restores |
| [deleted-destination-keeps-source-demoted](deleted-destination-keeps-source-demoted.md) | The manual promised that a cutover returns the source after its destination's deletion |
| [deleted-last-segments](deleted-last-segments.md) | A restore did not notice deleted last segments |
| [deleted-retirement](deleted-retirement.md) | A restore did not notice a deleted retirement or fork |
| [deletion-part-ranges](deletion-part-ranges.md) | The parts of a `DeleteObjects` had no range of keys |
| [deletion-rescans-results](deletion-rescans-results.md) | Each part of a `DeleteObjects` rescanned the results of the others |
| [descriptor-limit](descriptor-limit.md) | Active clients still use up the file descriptors |
| [dev-test-readiness](dev-test-readiness.md) | A test required `/readyz` of every node as soon as `dev` was ready |
| [disable-hides-successor](disable-hides-successor.md) | `backup disable` hid the next backup from the other side of a partition |
| [discarded-incarnation-answers](discarded-incarnation-answers.md) | A discarded incarnation answered other cells |
| [discarded-majority-looks-recent](discarded-majority-looks-recent.md) | The archive of a discarded majority brought back freed locations |
| [discarded-side-enables-backup](discarded-side-enables-backup.md) | Discarded replicas enabled a backup after their successor had disabled it |
| [discarded-state-garbage](discarded-state-garbage.md) | A restore to a discarded state referenced freed locations |
| [dispute-ignores-third-cell](dispute-ignores-third-cell.md) | A dispute ignored the copy of a third cell |
| [dispute-misses-stopped-copy](dispute-misses-stopped-copy.md) | A dispute missed the copy in a stopped cell's replica |
| [drain-limit-bypassed](drain-limit-bypassed.md) | A stopped control-only node raised the limit of a drain |
| [drain-never-ends](drain-never-ends.md) | A drain never ended after its removed node joined again |
| [drain-with-full-store](drain-with-full-store.md) | A drain with a full backup store, on pinned cores |
| [drained-mark-witnesses](drained-mark-witnesses.md) | Drained nodes displaced the witnesses of log marks |
| [drained-node-readmitted](drained-node-readmitted.md) | Canceling a later drain undid a drain that had succeeded |
| [drained-restart-witnesses](drained-restart-witnesses.md) | A region waited for drained witnesses after a power loss |
| [drill-backups](drill-backups.md) | The backup of a drill restored freed locations |
| [drill-blocks-earlier-restores](drill-blocks-earlier-restores.md) | A recovery in a copy dated a later recovery of its original |
| [empty-accounts](empty-accounts.md) | An empty `--accounts` granted every account |
| [empty-fence-hides-loss-time](empty-fence-hides-loss-time.md) | A fence without details hid the time of a recovery |
| [empty-page-counts-as-upload](empty-page-counts-as-upload.md) | An empty page with an ETag counted as a stored upload |
| [empty-without-plan](empty-without-plan.md) | A cell served a span empty against its plan |
| [endpoint-secret](endpoint-secret.md) | The audit log recorded an endpoint's secret |
| [endpoints-with-spaces](endpoints-with-spaces.md) | A list with spaces used only its first address |
| [equal-result-tags](equal-result-tags.md) | A retried `DeleteObjects` ran again, because two results had one tag |
| [erased-resume-time](erased-resume-time.md) | A leader of the previous release erased the resume time of a recovered span |
| [eviction-closes-active-connections](eviction-closes-active-connections.md) | The first limit on connections closed active ones |
| [excluded-recovery-states](excluded-recovery-states.md) | States that the recovery model excluded |
| [expired-hold-not-renewed](expired-hold-not-renewed.md) | A restarted follower had no hold for 5 s after it had caught up |
| [export-archive-discarded-writes](export-archive-discarded-writes.md) | The export of an archive had writes that a later leader had discarded |
| [export-dev-stdout](export-dev-stdout.md) | An export to /dev/stdout replaced the redirected file |
| [export-interrupted-by-removal](export-interrupted-by-removal.md) | `cell remove` or a drain failed a running export |
| [export-line-too-long](export-line-too-long.md) | The import refused a long exported line |
| [export-omits-object-lock](export-omits-object-lock.md) | An export had locked versions, but not the bucket's Object Lock |
| [export-rewrites-archive](export-rewrites-archive.md) | An export stored discarded writes in the archive |
| [export-slots](export-slots.md) | One account held every export slot |
| [export-slots-two-accounts](export-slots-two-accounts.md) | Two accounts held every export slot |
| [export-stalled-disk](export-stalled-disk.md) | An export waited for a disk that had stalled |
| [export-symlink](export-symlink.md) | A failed export to a symbolic link emptied the earlier export |
| [failed-deletes-stall-log](failed-deletes-stall-log.md) | Failed deletions stopped the log of the next leader |
| [failed-disk-status](failed-disk-status.md) | The status omitted the failed disk of a node without replicas |
| [failed-listing-makes-provisional](failed-listing-makes-provisional.md) | One failed listing made an established backup provisional |
| [failed-reads-as-damage](failed-reads-as-damage.md) | A failed read passed for damage |
| [failed-spare-fails-log](failed-spare-fails-log.md) | One failed creation of a spare failed the log later |
| [false-epoch-hides-move](false-epoch-hides-move.md) | A false epoch hid a running move |
| [false-record-second-owner](false-record-second-owner.md) | A false record in a dispute's peer gave two owners |
| [false-unfinished-restore](false-unfinished-restore.md) | `status` reported restores as unfinished that were running or had finished |
| [fast-clock-disables-restores](fast-clock-disables-restores.md) | A fast clock of the control leader ended every restore |
| [fast-clock-forgets-moves](fast-clock-forgets-moves.md) | A fast clock made the control cell forget each new move |
| [fast-clock-reports-loss](fast-clock-reports-loss.md) | One wrong clock made complete backups look short |
| [feed-cursor-too-large](feed-cursor-too-large.md) | A reader's own cursor was too large |
| [fenced-majority](fenced-majority.md) | An interrupted recovery could not be completed during an upgrade |
| [fenced-majority-earlier-archive](fenced-majority-earlier-archive.md) | The recovery of a fenced majority could start from an earlier archive |
| [first-cursor-omits-changes](first-cursor-omits-changes.md) | A feed omitted changes in the ranges that its first page had not reached |
| [first-partition-loses-steps](first-partition-loses-steps.md) | A restore exited 0 although its first partition had lost steps |
| [first-write-slow-disks](first-write-slow-disks.md) | A client's first write needed two commits |
| [flood-below-capacity](flood-below-capacity.md) | A flood on pinned cores |
| [flood-delays-neighbors](flood-delays-neighbors.md) | A flood delays the cell's other accounts |
| [follower-outage-moves-control-leader](follower-outage-moves-control-leader.md) | A control follower's own outage made it the leader |
| [follower-truncates-unshipped-log](follower-truncates-unshipped-log.md) | A follower dropped entries that the backup lacked |
| [followers-never-retried](followers-never-retried.md) | After a peak, a client left its followers idle |
| [foreign-node-registers](foreign-node-registers.md) | Nodes of a lost region registered with the restored one |
| [foreign-rate-limit](foreign-rate-limit.md) | One account's rate limit failed another's calls |
| [forged-overload-report](forged-overload-report.md) | A client could report another account as overloading |
| [forgotten-activation](forgotten-activation.md) | A span needed `cell repair-spans` after a forgotten activation |
| [forgotten-split-hides-restore](forgotten-split-hides-restore.md) | A recovery to before a split hid that a partition lacked a restore |
| [form-without-final-line-end](form-without-final-line-end.md) | A POST upload without a final CRLF got 400 |
| [former-member-hides-voters](former-member-hides-voters.md) | A former member's descriptor hid the voters of a cell that was down |
| [former-witness-counts](former-witness-counts.md) | A former witness counts as evidence |
| [full-budget-closes-stream](full-budget-closes-stream.md) | A request beyond the budget closed a shared stream |
| [full-digest-timeout](full-digest-timeout.md) | A move that repeated its last digest |
| [full-disk-stop-needs-journal](full-disk-stop-needs-journal.md) | A node exited 0 although a replica still needed the journal |
| [full-store](full-store.md) | A full store could not be emptied |
| [garbage-starvation](garbage-starvation.md) | Writes that kept a garbage page from its delivery |
| [gateway-certificate-rotation](gateway-certificate-rotation.md) | A change of authority stopped the gateway |
| [gateway-collector-stall](gateway-collector-stall.md) | One lost cell stalled the gateway's collector |
| [gateway-condition-on-delete-marker](gateway-condition-on-delete-marker.md) | A conditional DELETE of a delete marker deleted nothing |
| [gateway-connections](gateway-connections.md) | A lost cell held all connections of the gateway |
| [gateway-cuts-slow-download](gateway-cuts-slow-download.md) | The gateway cut a slow download that made progress |
| [gateway-empty-directory](gateway-empty-directory.md) | A gateway on an empty directory leaked the pending garbage |
| [gateway-get-log-write](gateway-get-log-write.md) | The gateway's GET needed a log write |
| [gateway-idle-connections](gateway-idle-connections.md) | Idle connections filled the gateway |
| [gateway-long-foreign-location](gateway-long-foreign-location.md) | A long foreign location stopped the gateway's collector |
| [gateway-part-number-overflow](gateway-part-number-overflow.md) | A part number above 32 bits replaced another part |
| [gateway-quoted-etag](gateway-quoted-etag.md) | An imported ETag failed its own conditions |
| [gateway-rate-limit-starves-puts](gateway-rate-limit-starves-puts.md) | Above a rate limit, the gateway completed almost no PUT |
| [gateway-retries-hold-connections](gateway-retries-hold-connections.md) | Retries for a lost cell filled the gateway |
| [gateway-rewrites-lose-effect](gateway-rewrites-lose-effect.md) | Two S3 calls answered 200 without their effect |
| [gateway-self-copy](gateway-self-copy.md) | A key's copy onto itself undid a concurrent write |
| [gateway-unchecked-documents](gateway-unchecked-documents.md) | The gateway skipped misspelled XML elements |
| [gateway-unknown-requests](gateway-unknown-requests.md) | The gateway took unknown requests for a plain PUT or DELETE |
| [grace-period-overflow](grace-period-overflow.md) | A pause released garbage under a very long grace period |
| [guard-connectivity](guard-connectivity.md) | The guard let a leader stop whose followers were partitioned |
| [guard-counts-damaged-replica](guard-counts-damaged-replica.md) | The guard counted a replica with known damage as available |
| [half-restored-bucket](half-restored-bucket.md) | An interrupted restore could not finish |
| [handover-gaps](handover-gaps.md) | A handover was missing, or stopped a bucket without a recovery |
| [handshake-collapse](handshake-collapse.md) | Clients that started together stopped small nodes |
| [held-probes](held-probes.md) | Large probes exhausted followers |
| [hold-gaps](hold-gaps.md) | Four more ways past a standby's hold |
| [hold-hides-last-deletions](hold-hides-last-deletions.md) | A follower missed the last deletions of a deleted source |
| [hot-bucket-below-capacity](hot-bucket-below-capacity.md) | A hot bucket on pinned cores |
| [hot-leader-cannot-receive](hot-leader-cannot-receive.md) | A hot leader that cannot receive, repeated |
| [hot-node-declines-leaders](hot-node-declines-leaders.md) | An evacuation ordered no transfer while the other voters declined |
| [hung-control-leader](hung-control-leader.md) | A control leader that accepted no connection kept leading |
| [hung-listener-keeps-leader](hung-listener-keeps-leader.md) | A leader whose address accepted connections and never answered kept its leadership |
| [hung-slow-leader](hung-slow-leader.md) | A slow or distant leader that accepted no connection kept leading |
| [hung-store-threads](hung-store-threads.md) | Threads blocked in a hung backup directory |
| [identical-disk-copy](identical-disk-copy.md) | A copy of whole disks with the same identifiers, whose original stays stopped |
| [idle-cell-reports-no-end](idle-cell-reports-no-end.md) | An idle cell had not reported to the witnesses of its backup |
| [idle-clone-shares-backup](idle-clone-shares-backup.md) | An isolated clone did not notice its new directories |
| [import-after-lost-bucket](import-after-lost-bucket.md) | An import accepted the freed locations of a lost bucket |
| [import-after-outdated-promotion](import-after-outdated-promotion.md) | An import accepted a freed location after the promotion of an outdated copy |
| [import-batch-memory](import-batch-memory.md) | An import batch of millions of small versions |
| [import-deletes-visible-bucket](import-deletes-visible-bucket.md) | A large import deleted the bucket that it had created, with a client's upload |
| [import-duplicate-version-id](import-duplicate-version-id.md) | A write after an import repeated an imported version ID |
| [import-freed-after-recovery](import-freed-after-recovery.md) | An import accepted freed locations after a recovery |
| [import-large-version-slow-link](import-large-version-slow-link.md) | A large version could not be imported over a slow link |
| [import-offset-blocks-router](import-offset-blocks-router.md) | An invalid offset held a router's import slot for two minutes |
| [import-race](import-race.md) | Mutations evaluated without an ingested table |
| [import-refused-after-recovery](import-refused-after-recovery.md) | An import refused new versions after a recovery |
| [import-retry](import-retry.md) | A retried import undid acknowledged deletions |
| [import-slow-link](import-slow-link.md) | An import over a slow link never finished |
| [import-stalled-leader](import-stalled-leader.md) | An import waited for a leader whose disk had stalled |
| [import-without-write-id](import-without-write-id.md) | An import accepted a freed location without `writeId` |
| [incomplete-requests-by-certificate](incomplete-requests-by-certificate.md) | One certificate's incomplete requests held a budget |
| [inexact-sizes](inexact-sizes.md) | `--size` was rounded down |
| [init-existing-region](init-existing-region.md) | A refused `init` made empty nodes join an existing region |
| [init-picks-other-region](init-picks-other-region.md) | A failed listing hid a region |
| [intermittent-tests](intermittent-tests.md) | Tests that failed now and then |
| [interrupted-drill-never-resumes](interrupted-drill-never-resumes.md) | An interrupted restore of a running region could not be repeated |
| [interrupted-init](interrupted-init.md) | An interrupted `init` left cells without replicas |
| [interrupted-init-hides-losses](interrupted-init-hides-losses.md) | A repeated `init` did not report the losses of the interrupted one |
| [invalid-error-texts](invalid-error-texts.md) | An error page of the backup store made nodes look dead |
| [json-content-type-without-detail](json-content-type-without-detail.md) | A JSON call with another charset got an empty 415 |
| [json-error-without-detail](json-error-without-detail.md) | A JSON error without a reason or an outcome |
| [keyless-deliveries](keyless-deliveries.md) | A delivered location of format 1 was accepted again |
| [lagging-standby](lagging-standby.md) | A source freed the locations that its lagging standby referenced |
| [lagging-voter-keeps-slow-leader](lagging-voter-keeps-slow-leader.md) | A slow leader stayed while a voter caught up on large entries |
| [large-entries](large-entries.md) | A large log entry caused elections |
| [large-write-ids](large-write-ids.md) | An export with large write IDs could not be imported |
| [largest-entry-election](largest-entry-election.md) | A completion that omitted most parts logged all of them |
| [late-commit-after-outage](late-commit-after-outage.md) | A generated deadline that outlasted its call |
| [late-putversion-revives-deletion](late-putversion-revives-deletion.md) | A repeated `PutVersion` brought back a deleted version |
| [late-timeouts](late-timeouts.md) | Calls ended after their timeout |
| [later-deadline](later-deadline.md) | A repetition whose deadline outlived the result |
| [layout-1-segments](layout-1-segments.md) | A check did not cover the segments of backup layout 1 |
| [leaked-key-survives-rotation](leaked-key-survives-rotation.md) | A replaced authority did not shut out an open connection |
| [learner-added-in-joint-configuration](learner-added-in-joint-configuration.md) | A learner that was added during a promotion never caught up |
| [learner-id-reuse](learner-id-reuse.md) | One learner ID was created in two data directories |
| [lifecycle-malformed-filter](lifecycle-malformed-filter.md) | A malformed filter was stored as an empty one |
| [lifecycle-null-marker](lifecycle-null-marker.md) | A page that continued at a `null` marker repeated entries |
| [lifecycle-stops-at-rate-limit](lifecycle-stops-at-rate-limit.md) | A rate limit ended every lifecycle pass at the same page |
| [lifecycle-trusts-clock](lifecycle-trusts-clock.md) | One wrong clock expired objects early |
| [lifecycle-without-condition](lifecycle-without-condition.md) | A lifecycle deletion relied on facts that its commit did not check |
| [location-evidence](location-evidence.md) | Locations that break the API's conditions |
| [long-history-stops-garbage](long-history-stops-garbage.md) | One key with a long history stops the garbage of its span |
| [long-inbound-queue](long-inbound-queue.md) | A leader behind a queue of 2 s failed calls |
| [lost-cell-fills-router](lost-cell-fills-router.md) | The calls of a lost cell filled a router's budget |
| [lost-cell-latency](lost-cell-latency.md) | The loss of a cell, on pinned cores |
| [lost-cell-lowers-shares](lost-cell-lowers-shares.md) | A lost cell lowered a healthy cell's share of a router |
| [lost-cell-marks-ignored](lost-cell-marks-ignored.md) | A region restore ignored what a lost cell had released |
| [lost-demotion](lost-demotion.md) | A recovery made a former source an owner again |
| [lost-last-record](lost-last-record.md) | A damaged last record, or a lost segment with one record, passed for a torn write |
| [lost-partition-cancels-healthy-part](lost-partition-cancels-healthy-part.md) | A lost partition's full share canceled the healthy part of a deletion |
| [lost-partition-fills-healthy-share](lost-partition-fills-healthy-share.md) | Deletions that waited for a lost partition used up a healthy cell's share of a router |
| [lost-partition-stalls-calls](lost-partition-stalls-calls.md) | Calls that need a lost partition wait for it |
| [lost-proxy-delay](lost-proxy-delay.md) | A lost proxy delayed the writes of another cell by 0.33 s |
| [lost-share-of-restore](lost-share-of-restore.md) | A partition lost its share of a finished restore |
| [many-merges](many-merges.md) | Merges of many partitions ended cursors and refused restores |
| [map-cache-after-restore](map-cache-after-restore.md) | A cached map kept a router from a restored region |
| [map-cache-stalled-disk](map-cache-stalled-disk.md) | A stalled cache file blocked the updates of the routing map |
| [map-clone-per-fetch](map-clone-per-fetch.md) | Each front end's fetch cloned the routing map |
| [map-reveals-keys](map-reveals-keys.md) | The routing map showed other accounts' object keys |
| [map-reveals-settings](map-reveals-settings.md) | The routing map revealed the region's settings to front ends |
| [mark-listing-race](mark-listing-race.md) | A listing missed the mark of a running cell |
| [masked-mutants](masked-mutants.md) | Four mutants survived |
| [merge-after-region-restore](merge-after-region-restore.md) | A merge in a restored region made safe times unverified |
| [merge-compares-sequences](merge-compares-sequences.md) | A merge compared the sequences and times of two partitions |
| [merge-ends-feed-cursors](merge-ends-feed-cursors.md) | A merge ended cursors that had missed nothing |
| [merge-expires-rerouted-write](merge-expires-rerouted-write.md) | A merge expires a write that was first sent to a hung cell |
| [merge-on-slow-disks](merge-on-slow-disks.md) | A merge on slow disks makes writes time out |
| [missed-backup-replacement](missed-backup-replacement.md) | A cell freed the locations of a backup that had replaced its own |
| [missed-cell-removal](missed-cell-removal.md) | A node that missed `cell remove` was never ready again |
| [missing-last-segment](missing-last-segment.md) | A missing last log segment went undetected |
| [missing-segment-before-restore](missing-segment-before-restore.md) | No check covered the log before a recovery or a gap |
| [move-backlog-memory](move-backlog-memory.md) | Large entries in the journal of a move |
| [move-before-first-snapshot](move-before-first-snapshot.md) | A move into a cell whose backup had no snapshot |
| [move-buffer-growth](move-buffer-growth.md) | Scan buffers of a move that grew exponentially |
| [move-escapes-garbage-pause](move-escapes-garbage-pause.md) | A move took a bucket out of `garbage pause` |
| [move-from-discarded-source](move-from-discarded-source.md) | A discarded majority completed a move |
| [move-journal-from-effects](move-journal-from-effects.md) | A write that the journal of a move lacked |
| [move-on-slow-disks](move-on-slow-disks.md) | A table of a move stops the destination's writes on slow disks |
| [move-rate-limit](move-rate-limit.md) | A move with a rate limit never ended |
| [move-repeated-fences](move-repeated-fences.md) | A move whose fences all timed out was never canceled |
| [move-retention](move-retention.md) | Results that a move dropped after an outage of its source |
| [move-to-single-voter](move-to-single-voter.md) | A bucket moved to a cell with one voter |
| [move-waits-for-store](move-waits-for-store.md) | A move that waits for a stalled store |
| [moved-control-leader](moved-control-leader.md) | A control leader could not publish its own new address |
| [moves-multiply-results](moves-multiply-results.md) | Each move back to a cell stored its retry results again |
| [name-cache-serves-import](name-cache-serves-import.md) | A cached bucket name showed the versions of an incomplete import |
| [name-takeover](name-takeover.md) | A duplicate took the name of a restarting node |
| [nested-map-fingerprint](nested-map-fingerprint.md) | A retried `PutVersion` was rejected although it had committed |
| [nested-unknown-field](nested-unknown-field.md) | An unknown field of a nested message was dropped |
| [new-url-hides-stopped-restore](new-url-hides-stopped-restore.md) | A new backup URL ended the report of a half-restored bucket |
| [new-witness-counted-as-evidence](new-witness-counted-as-evidence.md) | A witness that could not have the lost marks counted as evidence |
| [newest-map-loop](newest-map-loop.md) | A changing map kept recoveries from starting |
| [nodes-file-headers](nodes-file-headers.md) | `--nodes-file` omitted listed nodes |
| [null-version-order](null-version-order.md) | The order of a null version depended on the order of the calls |
| [old-node-lowers-cell-protocol](old-node-lowers-cell-protocol.md) | A recovery through a node of cc5e1e73 lowered a cell's protocol version |
| [old-promotion-blocks-enable](old-promotion-blocks-enable.md) | A promotion by the previous release blocked `backup enable` in the source |
| [operations-exclude](operations-exclude.md) | Operations on a whole bucket did not exclude each other |
| [orphaned-move](orphaned-move.md) | A destination kept a canceled move for good |
| [outage-hides-successor](outage-hides-successor.md) | An outage of a disabled backup's store hides the next backup |
| [outdated-copy-time](outdated-copy-time.md) | An outdated copy without the time of its span |
| [outdated-map-relabeled-backup-end](outdated-map-relabeled-backup-end.md) | An outdated routing map relabeled the record of a backup's end |
| [oversized-message-dropped](oversized-message-dropped.md) | A message above 64 MiB was dropped silently |
| [ownerless-spans](ownerless-spans.md) | A span without a copy had no owner |
| [ownership-change-quadratic](ownership-change-quadratic.md) | A change of ownership cost the square of a cell's partitions |
| [partial-pause-lost](partial-pause-lost.md) | A resume ended a pause that it had never seen |
| [partitioned-majority-serves](partitioned-majority-serves.md) | A discarded majority serves behind a partition |
| [partly-canceled-drain](partly-canceled-drain.md) | A partly canceled drain exited 0 |
| [pause-lost-with-replicas](pause-lost-with-replicas.md) | A `garbage pause` that had exited 0 was lost with its replicas |
| [paused-recovery-hides-release](paused-recovery-hides-release.md) | A recovery with paused garbage hid an earlier release from a restore |
| [power-loss-after-repair](power-loss-after-repair.md) | A power loss returned a repaired cell to its joint configuration |
| [previous-command-no-jump](previous-command-no-jump.md) | A command of the previous release recovered an upgraded cell without a jump |
| [previous-release-survivor](previous-release-survivor.md) | A survivor on the previous release committed a discarded write |
| [printed-command-runs-name](printed-command-runs-name.md) | A printed command ran a user's account name or key as shell code |
| [problem-replaces-another](problem-replaces-another.md) | One problem of a cell replaced another, and ended its alert |
| [prometheus-test-timeout](prometheus-test-timeout.md) | A test timed out while it waited for Prometheus |
| [promoted-bucket-not-restorable](promoted-bucket-not-restorable.md) | A promoted bucket could not be restored after the loss of its cell |
| [provisional-backup](provisional-backup.md) | A backup that silent nodes cannot learn of is provisional |
| [provisional-masks-retirement](provisional-masks-retirement.md) | A provisional backup passed a test of retirement |
| [provisional-unreported](provisional-unreported.md) | No status named a provisional backup during an upgrade |
| [proxies-below-capacity](proxies-below-capacity.md) | Paused proxies and starved replicas, repeated |
| [proxy-page-cached-as-region](proxy-page-cached-as-region.md) | A proxy's page was cached as the bucket's region |
| [proxy-page-counts-as-upload](proxy-page-counts-as-upload.md) | A proxy's page counted as a stored upload |
| [put-version-part-scan](put-version-part-scan.md) | A small `PutVersion` read all parts of the stored version |
| [ranged-get-replies](ranged-get-replies.md) | Ranged GETs exhausted nodes and closed streams |
| [rate-limit-after-failover](rate-limit-after-failover.md) | A failover made a rate limit refuse calls within the limit |
| [rate-limit-cached-refusal](rate-limit-cached-refusal.md) | A bucket's cached refusal failed `ListBuckets` |
| [rate-limit-charges-attempts](rate-limit-charges-attempts.md) | A rate limit charged one request several times |
| [rate-limit-charges-neighbor](rate-limit-charges-neighbor.md) | A neighbor's follower reads were charged to an account |
| [rate-limit-follower-reads](rate-limit-follower-reads.md) | Follower reads exceeded a rate limit |
| [reads-charged-twice](reads-charged-twice.md) | A rate limit charged some reads twice |
| [reads-starve-new-leader](reads-starve-new-leader.md) | Reads kept a new leader from serving, and outlived their timeouts |
| [ready-for-another-region](ready-for-another-region.md) | A router was ready although its nodes belonged to another region |
| [recover-commits-unreferenced](recover-commits-unreferenced.md) | `cell recover` committed a write whose location was freed |
| [recover-ignores-moved-nodes](recover-ignores-moved-nodes.md) | `cell recover` discarded a majority at new addresses |
| [recover-late-commit](recover-late-commit.md) | Span time and IDs after a recovery |
| [recover-trusts-rolled-back-marks](recover-trusts-rolled-back-marks.md) | `cell recover` trusted the marks of a rolled-back store |
| [recovered-rows-need-state](recovered-rows-need-state.md) | Recovered versions lost their bucket, versioning or Object Lock |
| [recovered-source-blocks-promotion](recovered-source-blocks-promotion.md) | The recovery of a paused source blocked the promotion of its copy |
| [recovered-source-drops-copy](recovered-source-drops-copy.md) | A recovered source deleted the only copy in any backup |
| [recovery-clock-ends-restore-window](recovery-clock-ends-restore-window.md) | A slow clock on the node that ran a recovery ended the restore window |
| [recovery-commits-discarded-write](recovery-commits-discarded-write.md) | `cell recover` committed a write that a later leader had discarded |
| [recovery-during-upgrade](recovery-during-upgrade.md) | Span time goes back in a recovery during an upgrade |
| [recovery-freed-locations](recovery-freed-locations.md) | `cell recover` brought back freed locations |
| [recovery-from-fenced-replica](recovery-from-fenced-replica.md) | A recovery trusted the claims of an earlier incarnation |
| [recovery-hides-upper-partition](recovery-hides-upper-partition.md) | A recovery to before the first split hid the later partition |
| [recovery-ignores-newer-backup](recovery-ignores-newer-backup.md) | `cell recover` lost writes that the backup had |
| [recovery-ignores-terms](recovery-ignores-terms.md) | A recovery ignored what the backup knew about its replica |
| [recovery-leaks-bytes](recovery-leaks-bytes.md) | A recovery leaked the bytes of lost writes in five ways |
| [recovery-loss-time](recovery-loss-time.md) | A recovery's plan dated the loss too late |
| [recovery-needs-third-rack](recovery-needs-third-rack.md) | The recoveries were refused while one of three racks was down |
| [recovery-raises-protocol](recovery-raises-protocol.md) | A cell recovered during an upgrade stayed on one replica |
| [recovery-retention](recovery-retention.md) | A recovered cell started with its survivor's retention settings |
| [recreate-awaits-lagging-copy](recreate-awaits-lagging-copy.md) | A replica that had missed a move returned freed locations |
| [recreate-returns-freed](recreate-returns-freed.md) | `cell recreate` returned a span to a copy with freed locations |
| [redial-race](redial-race.md) | Ending a connection's backoff raced with its start |
| [redirect-chain](redirect-chain.md) | A key many moves away from a client's route was unreachable |
| [reenabled-backup-stale-map](reenabled-backup-stale-map.md) | A bucket restore followed the map of an earlier activation |
| [refused-enable](refused-enable.md) | A refused `backup enable` reactivated a retired backup |
| [refused-import-cancels-other](refused-import-cancels-other.md) | A refused import canceled another |
| [refused-import-hides-bucket](refused-import-hides-bucket.md) | A refused first batch left an existing bucket hidden |
| [refused-import-not-canceled](refused-import-not-canceled.md) | An import that older nodes refused was not canceled |
| [region-restore-disputed-copy](region-restore-disputed-copy.md) | A restored region never served a disputed copy |
| [region-restore-drops-loss-time](region-restore-drops-loss-time.md) | A region restore during an upgrade lost the time of a recovery |
| [region-restore-freed-after-handoff](region-restore-freed-after-handoff.md) | A destination freed what only its source's backup referenced |
| [region-restore-without-a-span](region-restore-without-a-span.md) | One span without a copy blocked the restore of a region |
| [rejected-after-commit](rejected-after-commit.md) | `REJECTED` for a committed write |
| [rejected-bucket-deletion](rejected-bucket-deletion.md) | A rejected DeleteBucket deleted completion records and aliases |
| [relabel-breaks-live-bucket](relabel-breaks-live-bucket.md) | `--relabel` took the bytes from a source that still referenced them |
| [relay-through-congested-follower](relay-through-congested-follower.md) | A follower relayed its calls into a congested follower |
| [released-node-removed](released-node-removed.md) | `control recover` returned a released node to its removal |
| [relocated-copy-freed](relocated-copy-freed.md) | The only copy of a lost relocation was called unreferenced |
| [relocation-livelock](relocation-livelock.md) | A change of only the storage class never ended for a late part |
| [renamed-archive-unreadable](renamed-archive-unreadable.md) | An archive with a name of the operator's choice became unreadable |
| [repair-revives-discarded-record](repair-revives-discarded-record.md) | A second torn write completed a discarded record |
| [repeated-empty-import](repeated-empty-import.md) | The repeated import of an empty export succeeded on a bucket with objects |
| [repeated-voter-creation](repeated-voter-creation.md) | A repeated creation gave one voter ID to two data directories |
| [request-id-across-partitions](request-id-across-partitions.md) | A request ID that is reused in another partition goes undetected |
| [restore-across-clock-jump](restore-across-clock-jump.md) | A short clock jump ended a replay early |
| [restore-after-handoff](restore-after-handoff.md) | A restore returned the state at a handoff |
| [restore-during-dispute](restore-during-dispute.md) | A bucket restore missed the owner during a dispute |
| [restore-fails-at-election](restore-fails-at-election.md) | A bucket restore failed at an election instead of continuing |
| [restore-from-discarded-side](restore-from-discarded-side.md) | A restore read the log of discarded replicas |
| [restore-on-failed-disk](restore-on-failed-disk.md) | New cells were placed on a running node with a failed disk |
| [restore-onto-previous-release](restore-onto-previous-release.md) | A restore put an upgraded cell on nodes of the previous release |
| [restore-placement](restore-placement.md) | A restored cell started on reserved nodes |
| [restore-removes-marker-of-lock-load](restore-removes-marker-of-lock-load.md) | The lock check took a restore's effect for a wrong refusal |
| [restore-revives-canceled-import](restore-revives-canceled-import.md) | A restore revived a canceled import |
| [restore-settings](restore-settings.md) | A restore undid settings, and revived the rule that had caused the loss |
| [result-quota-bytes](result-quota-bytes.md) | The quota of retained results ignored their size |
| [result-quota-one-move](result-quota-one-move.md) | The results of one move stopped every account's writes |
| [result-quota-round-trip](result-quota-round-trip.md) | A span that returned counted its results again |
| [resume-clock](resume-clock.md) | A second recovery with a wrong clock made span time go back |
| [resume-stops-restored-owner](resume-stops-restored-owner.md) | `garbage resume` stops the writes of a bucket that was cut over to a restored region |
| [resumed-init-other-placement](resumed-init-other-placement.md) | A resumed `init` gave one replica ID to two nodes |
| [resumed-restore-delivery-loss](resumed-restore-delivery-loss.md) | An import accepted freed locations after a resumed restore |
| [resumed-restore-removes-new-keys](resumed-restore-removes-new-keys.md) | A resumed bucket restore deleted keys that were written during it |
| [retention-merge](retention-merge.md) | A retention command reverted the settings that it had missed |
| [retention-mutex-hung-simulation](retention-mutex-hung-simulation.md) | Concurrent changes of the retention settings hung a simulation |
| [retention-removal-other-key](retention-removal-other-key.md) | The removal of a retention acted on another key or version |
| [reused-address-blocks-recover](reused-address-blocks-recover.md) | A new node at a destroyed node's address blocked `cell recover` |
| [reused-id-with-collected-location](reused-id-with-collected-location.md) | A reused request ID got `LOCATION_COLLECTED` |
| [reused-request-id](reused-request-id.md) | The rejection of a reused request ID |
| [revocation-from-lost-cell](revocation-from-lost-cell.md) | A revocation from a lost cell ended a move |
| [rollback-after-catch-up](rollback-after-catch-up.md) | Open: a rollback is missed directly after a catch-up, or under a leader of the previous release |
| [rollback-after-short-window](rollback-after-short-window.md) | A restore after a rollback ignored a window that had been shorter in between |
| [rollback-after-upgrade](rollback-after-upgrade.md) | An earlier release ran a replica of a later protocol |
| [rollback-under-previous-release](rollback-under-previous-release.md) | A rollback of the store was missed under a leader of the previous release |
| [rollback-without-control-record](rollback-without-control-record.md) | A rollback of the store was missed without a record of the control cell |
| [rolling-restart-near-capacity](rolling-restart-near-capacity.md) | Open: a rolling restart near capacity still fails calls |
| [route-lookups](route-lookups.md) | A client with short timeouts never corrected its route |
| [router-handshake-collapse](router-handshake-collapse.md) | Callers that connected together failed a router's other calls |
| [router-healthz](router-healthz.md) | A router's `/healthz` needed a certificate |
| [router-keeps-cached-region](router-keeps-cached-region.md) | A router kept the cached region through a restore |
| [s3cmd-empty-listings](s3cmd-empty-listings.md) | s3cmd saw every bucket as empty |
| [same-url-hides-restore](same-url-hides-restore.md) | Two enable times of one URL hid an unfinished restore |
| [saturated-link-collapse](saturated-link-collapse.md) | On a saturated client link, no write succeeded |
| [scan-needs-other-cell](scan-needs-other-cell.md) | The scan of a partition's span needed the first partition's cell |
| [scans-in-evaluation](scans-in-evaluation.md) | Mutations that scanned inside their log entry |
| [scrub-ignores-unreadable-file](scrub-ignores-unreadable-file.md) | The scrub took only `EIO` for damage |
| [scrub-majority](scrub-majority.md) | A scrub stopped a cell that had an intact replica |
| [scrub-stalled-disk](scrub-stalled-disk.md) | `cell scrub` hung on a stalled disk |
| [second-copy-hides-restore](second-copy-hides-restore.md) | A copy of a copy hid a half-restored bucket |
| [second-gateway-removes-uploads](second-gateway-removes-uploads.md) | A second gateway on one data directory removed the first one's uploads |
| [self-copy-of-null-version](self-copy-of-null-version.md) | A copy of a noncurrent `null` version undid a PUT |
| [server-role-unchecked](server-role-unchecked.md) | A router's certificate passed as a node's |
| [shared-setting-names](shared-setting-names.md) | `backup verify` read the cell count of `init` as a list of cells |
| [short-timeout-delay-limit](short-timeout-delay-limit.md) | One short timeout lowered every account's delay limit |
| [silence-after-an-answer](silence-after-an-answer.md) | A peer that was lost after an answer was never pinged again |
| [skipped-incarnation](skipped-incarnation.md) | A recovery in a copy of the region made some times unrestorable |
| [slow-clock-restores-wrong-state](slow-clock-restores-wrong-state.md) | After a recovery, a leader's slow clock made a restore return another state |
| [slow-follower-holds-reads](slow-follower-holds-reads.md) | A slow replica in the client's zone held reads for seconds |
| [slow-leader-link](slow-leader-link.md) | A leader with too little bandwidth kept leading |
| [slow-network](slow-network.md) | Long round trips prevented elections |
| [slow-network-status](slow-network-status.md) | `status` called a cell on a slow network unavailable |
| [slow-read-leader](slow-read-leader.md) | Open: a leader whose disk reads slowly fails reads beside healthy followers |
| [slow-task-election-loop](slow-task-election-loop.md) | A slow task that every leader repeated |
| [snapshot-from-removed-member](snapshot-from-removed-member.md) | A leader could panic while it delegated a snapshot |
| [snapshot-test-gaps](snapshot-test-gaps.md) | Two changed snapshot tests left faults uncovered |
| [span-time-goes-back](span-time-goes-back.md) | Span time that went back at a failover |
| [split-after-merge-no-bucket](split-after-merge-no-bucket.md) | `bucket split` called a merging bucket absent |
| [split-corrupts-changes](split-corrupts-changes.md) | A split stores corrupt changes |
| [split-deletion-scans-uploads](split-deletion-scans-uploads.md) | The deletion of a split bucket scanned uploads inside log entries |
| [split-near-saturation](split-near-saturation.md) | An automatic split fails calls that its cell carries |
| [split-never-catches-feed](split-never-catches-feed.md) | A split under a load of large changes never catches up with the feed |
| [split-restore-phases](split-restore-phases.md) | The restore of a split bucket removed new keys, or stopped halfway |
| [split-settings-unavailable](split-settings-unavailable.md) | The settings of a split bucket needed one link, fast commits and a pause between changes |
| [stale-bootstrap](stale-bootstrap.md) | A paused control leader recreated a lost voter with an empty log |
| [stale-claim](stale-claim.md) | A delayed or repeated command changed a role that it had not read |
| [stale-incarnation-start](stale-incarnation-start.md) | A recovery by the previous release inherited the start time of an earlier incarnation |
| [stale-map-source](stale-map-source.md) | A client kept polling a partitioned node |
| [stale-orders](stale-orders.md) | A paused control leader put voters on removed and reserved nodes |
| [stale-region-chosen](stale-region-chosen.md) | A client read and wrote in the remains of an earlier region |
| [stale-result](stale-result.md) | An expired result that answered a new request |
| [stale-retirement-report](stale-retirement-report.md) | `backup enable` printed the retirement that it had just ended |
| [stalled-audit-log](stalled-audit-log.md) | One stalled disk hung `garbage pause` |
| [stalled-disk-keeps-old-map](stalled-disk-keeps-old-map.md) | A node with a stalled disk kept an old routing map |
| [stalled-replacements](stalled-replacements.md) | One replacement that could not advance stopped the others |
| [stalled-request-bodies](stalled-request-bodies.md) | Stalled requests held a server's budget |
| [standby-record-encoding](standby-record-encoding.md) | An upgrade could not read the record of a bucket that had been a standby |
| [start-recursion](start-recursion.md) | A callback that repeated a refused call |
| [starved-follower-outage](starved-follower-outage.md) | Clients sent reads to the starved follower that their leader was waiting for |
| [state-exchange-per-call](state-exchange-per-call.md) | Each call on a split bucket had its own exchange, with attempts of 1 s |
| [status-window-too-short](status-window-too-short.md) | A backup status that omitted the start of the restore window |
| [storage-class-usage-empty](storage-class-usage-empty.md) | A 33rd storage class ended the usage by class |
| [storage-crash-loop](storage-crash-loop.md) | A malformed table ended every start of its node |
| [store-rollback](store-rollback.md) | A backup store that is rolled back |
| [store-stall-hides-restore](store-stall-hides-restore.md) | A stalled store hides an unfinished restore |
| [stuck-learners](stuck-learners.md) | A failed disk on a running node blocked drains and repairs |
| [stuck-replication](stuck-replication.md) | A replication or cutover could not finish, and left no region writable |
| [successor-with-backlog](successor-with-backlog.md) | The leadership went to a follower with its own backlog |
| [survivor-age-wrong-clock](survivor-age-wrong-clock.md) | A wrong clock made an old survivor look recent |
| [tests-depend-on-free-disk-fraction](tests-depend-on-free-disk-fraction.md) | Local regions failed on a large disk with a few GiB left |
| [timeouts-below-one-commit](timeouts-below-one-commit.md) | Fixed timeouts that one slow commit exceeds |
| [unacknowledged-restore](unacknowledged-restore.md) | A repeated region restore exited with 0 and changed nothing |
| [unchecked-source](unchecked-source.md) | The replicator copied the deletion or the loss of its source |
| [uncommitted-tail-hides-rollback](uncommitted-tail-hides-rollback.md) | Uncommitted entries hid a rollback in place |
| [undeletable-old-replica](undeletable-old-replica.md) | A leftover directory kept a node from starting |
| [unfenced-control-cell](unfenced-control-cell.md) | `control recover` did not fence the old control cell |
| [unfenced-incarnations](unfenced-incarnations.md) | Discarded incarnations served again |
| [unknown-backup](unknown-backup.md) | A backup that only a destroyed side of a partition knew |
| [unlabelled-blob-freed](unlabelled-blob-freed.md) | Any garbage record freed an older blob without a label |
| [unlisted-handovers](unlisted-handovers.md) | Beyond 256 cutovers, a recovered former source accepted writes |
| [unlogged-accept-failure](unlogged-accept-failure.md) | A failed accept left no log record |
| [unmapped-cell-lost](unmapped-cell-lost.md) | A region restore ignored the earlier copy of a lost span |
| [unmapped-cell-marks-ignored](unmapped-cell-marks-ignored.md) | A region restore ignored a lost cell that no stored map listed |
| [unmarked-release-of-young-cell](unmarked-release-of-young-cell.md) | A young cell delivered garbage that no mark recorded |
| [unreachable-leader-delay](unreachable-leader-delay.md) | Forwarding began after 1.2 s instead of 600 ms |
| [unread-replies](unread-replies.md) | Unread gRPC replies were buffered without a bound |
| [unread-replies-over-connections](unread-replies-over-connections.md) | Unread replies on many connections exhausted a server |
| [unreadable-ambiguous-successor](unreadable-ambiguous-successor.md) | An unreadable store passed for that of a promoted copy |
| [unreadable-files](unreadable-files.md) | One unreadable file kept a node from starting |
| [unreadable-generation-copy](unreadable-generation-copy.md) | An unreadable copy of the generation kept a node from starting |
| [unreadable-manifest](unreadable-manifest.md) | An unreadable manifest kept a node from starting |
| [unreadable-table-retries](unreadable-table-retries.md) | A table that could not be opened was retried without a pause |
| [unreported-half-restored-bucket](unreported-half-restored-bucket.md) | The status did not show a half-restored bucket |
| [upgrade-drops-loss-time](upgrade-drops-loss-time.md) | A leader of the previous release erased the time of a recovery |
| [upgrade-rack-loss](upgrade-rack-loss.md) | An upgraded replica was taken for a copy |
| [upgrade-shortens-window](upgrade-shortens-window.md) | A recovery during an upgrade shortens the restore window |
| [upload-outlasts-role](upload-outlasts-role.md) | An upload that was open at a cutover freed or referenced the other region's bytes |
| [v4-state-on-previous-nodes](v4-state-on-previous-nodes.md) | A state of protocol version 4 was recovered as version 3 |
| [version-id-reaches-terminal](version-id-reaches-terminal.md) | A version ID reached the terminal unescaped |
| [viewer-holds-budget](viewer-holds-budget.md) | A viewer's unfinished calls held a server's budget |
| [waiting-calls-block-cell](waiting-calls-block-cell.md) | Calls that waited for a long scan blocked every account of the cell |
| [waiting-splits-stop-balancer](waiting-splits-stop-balancer.md) | Two splits that waited stopped the balancer |
| [witness-list-blocks-recovery](witness-list-blocks-recovery.md) | The witnesses in a record blocked a legal recovery |
| [witness-roles](witness-roles.md) | The witness quorum confused node roles |
| [witnessed-marks](witnessed-marks.md) | A rollback in place lost writes although a witness was reachable |
| [write-queue-expiry](write-queue-expiry.md) | A leader executed writes whose timeout had ended in its queue |
