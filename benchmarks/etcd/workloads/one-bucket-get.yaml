# GET alone, in one unversioned bucket.
mix: {get: 1, put: 0, delete: 0, list: 0}
objects_per_bucket: 1e12
versioned_bucket_fraction: 0
