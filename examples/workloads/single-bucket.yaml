# The standard mix on one bucket, single-0/bucket-0, and so on one cell.
name: single
objects_per_bucket: 1e12
