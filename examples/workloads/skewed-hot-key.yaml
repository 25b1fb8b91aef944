# Like skewed.yaml, but one key receives half of the hot bucket's calls.
hot_bucket_fraction: 0.25
hot_key_fraction: 0.5
