# The standard mix on one bucket, split-0/bucket-0, which the preload divides between 64 cells.
name: split
objects_per_bucket: 1e12
partition_count: 64
