# The standard workload and data set, with every object equally popular, so that caches
# help least. For that, a bucket's popularity has the same exponent as its size.
bucket_popularity_skew: 0.8
key_popularity_skew: 0
