# Like skewed.yaml, but the hot bucket only receives PUTs of ascending keys.
hot_bucket_fraction: 0.25
ascending_put_fraction: 1
