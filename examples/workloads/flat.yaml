# The standard workload and data set, without a hot bucket.
bucket_popularity_skew: 0.5
