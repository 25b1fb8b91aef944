# The standard workload and data set, with one bucket at 13,000 of 75,000 calls/s.
# A quarter of a region then has the hottest bucket of the whole one.
hot_bucket_fraction: 0.1733
