# Like skewed.yaml, but the hot bucket changes every 20 s.
hot_bucket_fraction: 0.25
hot_bucket_period: 20s
