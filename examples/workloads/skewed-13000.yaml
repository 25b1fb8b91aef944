# At 28,000 calls/s, one bucket receives 13,000, and the others the same 15,000 as with skewed.yaml at 20,000.
hot_bucket_fraction: 0.4643
