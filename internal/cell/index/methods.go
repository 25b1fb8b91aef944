package index

import cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"

// methods has one row for each method of the IndexService, at its Request.MethodIndex.
var methods [cellindexv1.MethodCount]method

// The columns are positional, so that no row compiles without a decision for each. method.go describes them.
// An initializer would be a cycle, because the handlers consult the table.
func init() {
	defineRead(checkGetObject, estimateGetObjectCost, CurrentTime, (*Reader).getObject)
	defineRead(checkListObjects, estimateListingCost, CurrentTime, fromView(answerListObjects))
	defineRead(checkListObjectVersions, estimateListingCost, CurrentTime, fromBucket(answerListObjectVersions))
	defineRead(checkGetObjectTagging, estimateLookupCost, CurrentTime, fromBucket(answerGetObjectTagging))
	defineRead(checkNamesOnly, estimateLookupCost, LoggedTime, addDeletedHistory(fromSettings(answerGetBucket)))
	defineRead(checkNamesOnly, estimateLookupCost, CurrentTime, fromBucket(answerGetBucketUsage))
	defineRead(checkNamesOnly, estimateLookupCost, CurrentTime, fromSettings(answerGetObjectLockConfiguration))
	defineRead(checkGetBucketConfiguration, estimateFullPageCost, CurrentTime,
		fromSettings(answerGetBucketConfiguration))
	defineRead(checkScanBuckets, estimateFullPageCost, CurrentTime, fromView(answerScanBuckets))
	defineRead(checkReadChanges, estimateFullPageCost, CurrentTime, fromView(answerReadChanges))
	defineRead(checkListBuckets, estimateFullPageCost, CurrentTime, fromView(listBuckets))
	defineRead(checkListParts, estimateFullPageCost, CurrentTime, fromBucket(answerListParts))
	defineRead(checkListMultipartUploads, estimateFullPageCost, CurrentTime, fromBucket(answerListMultipartUploads))
	defineRead(checkFetchGarbage, estimateFullPageCost, DeliveryTime, fromView(refuseFetchGarbage))
	defineRead(checkResolveLocation, estimateFullPageCost, OrphanTime, fromView(resolveLocation))
	defineRead(checkGetBucketStandby, estimateFullPageCost, CurrentTime, answerGetBucketStandby)

	defineMutation(checkPutObject, estimateLookupCost, refusedOnFullDisk, keepsBucketList,
		findPutOffer, prefetchPutObject, (*bucketWriter).putObject)
	defineMutation(checkDeleteObject, estimateDeleteObjectCost, admittedOnFullDisk, keepsBucketList,
		findNoOffer, prefetchDeleteObject, (*bucketWriter).deleteObject)
	defineMutation(checkDeleteObjects, estimateDeleteObjectsCost, admittedOnFullDisk, keepsBucketList,
		findNoOffer, prefetchDeleteObjects, (*bucketWriter).deleteObjects)
	defineMutation(checkPutObjectTagging, estimateLookupCost, refusedOnFullDisk, keepsBucketList,
		findNoOffer, prefetchAddressedVersion, (*bucketWriter).putObjectTagging)
	defineMutation(checkUpdateObjectLocation, estimateLookupCost, admittedOnFullDisk, keepsBucketList,
		findUpdateOffer, prefetchUpdateObjectLocation, (*bucketWriter).updateObjectLocation)
	defineMutation(checkCreateBucket, estimateLookupCost, refusedOnFullDisk, changesBucketList,
		findNoOffer, prefetchBucketOnly, (*bucketWriter).createBucket)
	defineMutation(checkNamesOnly, estimateLookupCost, admittedOnFullDisk, changesBucketList,
		findNoOffer, prefetchBucketOnly, evaluateDeleteBucket)
	defineMutation(checkNamesOnly, estimateRewriteCost, admittedOnFullDisk, changesBucketList,
		findNoOffer, prefetchBucketOnly, (*bucketWriter).putBucketVersioning)
	defineMutation(checkCreateMultipartUpload, estimateLookupCost, refusedOnFullDisk, keepsBucketList,
		findNoOffer, prefetchBucketOnly, (*bucketWriter).createMultipartUpload)
	defineMutation(checkUploadPart, estimateLookupCost, refusedOnFullDisk, keepsBucketList,
		findPartOffer, prefetchUploadPart, (*bucketWriter).uploadPart)
	defineMutation(checkCompleteMultipartUpload, estimateCompletionCost, admittedOnFullDisk, keepsBucketList,
		findNoOffer, prefetchCompleteMultipartUpload, (*bucketWriter).completeMultipartUpload)
	defineMutation(checkAbortMultipartUpload, estimateLookupCost, admittedOnFullDisk, keepsBucketList,
		findNoOffer, prefetchAbortMultipartUpload, (*bucketWriter).abortMultipartUpload)
	defineMutation(checkPutObjectLockConfiguration, estimateRewriteCost, admittedOnFullDisk, keepsBucketList,
		findNoOffer, prefetchBucketOnly, (*bucketWriter).putObjectLockConfiguration)
	defineMutation(checkPutObjectRetention, estimateLookupCost, admittedOnFullDisk, keepsBucketList,
		findNoOffer, prefetchAddressedVersion, (*bucketWriter).putObjectRetention)
	defineMutation(checkPutObjectLegalHold, estimateLookupCost, admittedOnFullDisk, keepsBucketList,
		findNoOffer, prefetchAddressedVersion, (*bucketWriter).putObjectLegalHold)
	defineMutation(checkPutBucketConfiguration, estimateRewriteCost, admittedOnFullDisk, keepsBucketList,
		findNoOffer, prefetchBucketOnly, (*bucketWriter).putBucketConfiguration)
	defineMutation(checkPutFrontEndAttributes, estimateLookupCost, refusedOnFullDisk, keepsBucketList,
		findNoOffer, prefetchAddressedVersion, (*bucketWriter).putFrontEndAttributes)
	defineMutation(checkPutVersion, estimatePutVersionCost, refusedOnFullDisk, keepsBucketList,
		findNoOffer, prefetchPutVersion, (*bucketWriter).putVersion) // It offers its locations itself.
	defineMutation(checkPutBucketStandby, estimateRewriteCost, admittedOnFullDisk, changesBucketList,
		findNoOffer, prefetchBucketOnly, (*bucketWriter).putBucketStandby)
	defineMutation(checkNamesOnly, estimateRewriteCost, admittedOnFullDisk, keepsBucketList,
		findNoOffer, prefetchBucketOnly, (*bucketWriter).putBucketChangeFeed)
	defineMutation(checkHoldGarbage, estimateLookupCost, admittedOnFullDisk, keepsBucketList,
		findNoOffer, prefetchBucketOnly, (*bucketWriter).holdGarbage)

	defineSpanMutation(checkAcknowledgeGarbage, estimateRewriteCost, admittedOnFullDisk, keepsBucketList,
		prefetchChunks, (*Evaluator).acknowledgeGarbage)
}
