# The standard workload and data set, with a quarter of all calls to one bucket.
hot_bucket_fraction: 0.25
